"""What operators do through the operator client: listings, health, reports, verification and downloads."""
