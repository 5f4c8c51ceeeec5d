"""`polaris ingest --watch`: turns the files in a camera's output directory into images."""
