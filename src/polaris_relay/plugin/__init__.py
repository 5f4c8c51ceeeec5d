"""What pipelines build on. It imports neither `pipeline`, which runs them, nor any pipeline."""
