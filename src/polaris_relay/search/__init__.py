"""The queries of a gateway, which run in its query process: image listings and alert searches."""
