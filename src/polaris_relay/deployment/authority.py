"""Builds X.509 certificates that pass OpenSSL's strict RFC 5280 verification. This module does no I/O.

Keys are ECDSA P-256, because browsers do not accept Ed25519 certificates.
"""

import ipaddress
import secrets
from collections.abc import Collection, Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from polaris_relay.config.file import is_ip_address
from polaris_relay.security.credentials import PROGRAM_URI_PREFIX, Identity

AUTHORITY_VALIDITY = timedelta(days=3650)
CERTIFICATE_VALIDITY = timedelta(days=730)
_BACKDATE = timedelta(days=30)
"""A host whose clock is behind by less than this still accepts a new certificate."""


class CertifiedKey(NamedTuple):
    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey


def create_authority() -> CertifiedKey:
    private_key = ec.generate_private_key(ec.SECP256R1())
    # The suffix distinguishes the two authorities that are trusted during a rotation.
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Polaris Relay CA {secrets.token_hex(4)}")])
    builder = _create_builder(name, private_key.public_key(), is_authority=True).issuer_name(name)
    return CertifiedKey(builder.sign(private_key, hashes.SHA256()), private_key)


def create_certificate(
    authority: CertifiedKey,
    identity: Identity,
    hosts: Sequence[str],
    generation: int = 0,
    programs: Collection[str] = (),
) -> CertifiedKey:
    """Certify a new key for `identity`. With no `hosts`, it can authenticate a client but not a server."""
    private_key = ec.generate_private_key(ec.SECP256R1())
    authority_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.private_key.public_key())
    builder = (
        _create_builder(_create_subject(identity, generation), private_key.public_key(), is_authority=False)
        .issuer_name(authority.certificate.subject)
        .add_extension(authority_key_id, critical=False)
    )
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if hosts:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
    uris = (x509.UniformResourceIdentifier(PROGRAM_URI_PREFIX + name) for name in sorted(programs))
    if names := [*map(_create_alternative_name, hosts), *uris]:
        builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    return CertifiedKey(builder.sign(authority.private_key, hashes.SHA256()), private_key)


def is_certificate_for(
    certificate: x509.Certificate, identity: Identity, hosts: Sequence[str], generation: int
) -> bool:
    """Return whether `certificate` names `identity`, `generation` and every one of `hosts`."""
    if certificate.subject != _create_subject(identity, generation):
        return False
    if not hosts:
        return True
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return set(map(_create_alternative_name, hosts)) <= set(names)


def get_certificate_generation(certificate: x509.Certificate) -> int:
    attributes = certificate.subject.get_attributes_for_oid(NameOID.GENERATION_QUALIFIER)
    return int(attributes[0].value) if attributes else 0


def _create_subject(identity: Identity, generation: int) -> x509.Name:
    attributes = [
        x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role.value),
        x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
    ]
    if generation:
        attributes.append(x509.NameAttribute(NameOID.GENERATION_QUALIFIER, str(generation)))
    return x509.Name(attributes)


def _create_alternative_name(host: str) -> x509.GeneralName:
    return x509.IPAddress(ipaddress.ip_address(host)) if is_ip_address(host) else x509.DNSName(host)


def _create_builder(
    subject: x509.Name, public_key: ec.EllipticCurvePublicKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _BACKDATE)
        .not_valid_after(now + (AUTHORITY_VALIDITY if is_authority else CERTIFICATE_VALIDITY))
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
