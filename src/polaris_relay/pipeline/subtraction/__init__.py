"""The stages of the built-in pipeline. Cutouts use its matching and its filter too."""
