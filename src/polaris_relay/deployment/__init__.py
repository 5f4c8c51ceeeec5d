"""Provisioning and diagnosis of real hosts: certificates, configuration and service units."""
