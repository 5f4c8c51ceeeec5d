"""The checks of `polaris doctor`."""
