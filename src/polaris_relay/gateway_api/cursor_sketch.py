"""A fixed-size sketch from which a set of 63-bit integers is recovered, given a similar set.

The sketch is the first 2 * MAX_DIFFERENCE power sums of the members in a prime field, and a digest of the
set. Subtracting the sums of the similar set leaves a linear recurrence whose characteristic roots are the
symmetric difference. Berlekamp-Massey finds the recurrence and Cantor-Zassenhaus its roots.

Invariants: recovery always succeeds up to MAX_DIFFERENCE differing members, and the digest rejects any
other result.
"""

import itertools
import operator
import struct
from functools import lru_cache

from blake3 import blake3

MAX_DIFFERENCE = 16
_PRIME = 2**64 - 59
_SUMS = struct.Struct(f"<{2 * MAX_DIFFERENCE}Q")
_DIGEST_BYTES = 16
SKETCH_BYTES = _SUMS.size + _DIGEST_BYTES

_Polynomial = list[int]
"""Coefficients from the highest degree down. The zero polynomial is empty."""


@lru_cache(maxsize=64)
def create_sketch(members: frozenset[int]) -> bytes:
    elements = sorted(member + 1 for member in members)  # Zero would not affect the sums.
    powers, sums = elements, []
    for _ in range(2 * MAX_DIFFERENCE):
        sums.append(sum(powers) % _PRIME)
        powers = [power * element % _PRIME for power, element in zip(powers, elements, strict=True)]
    return _SUMS.pack(*sums) + blake3(struct.pack(f"<{len(elements)}Q", *elements)).digest(_DIGEST_BYTES)


@lru_cache(maxsize=64)
def recover_members(sketch: bytes, similar_members: frozenset[int]) -> frozenset[int] | None:
    """Return the set behind `sketch`, or None if it differs too much from `similar_members`."""
    sum_pairs = zip(_SUMS.unpack_from(sketch), _SUMS.unpack_from(create_sketch(similar_members)), strict=True)
    polynomial = _find_recurrence([(first - second) % _PRIME for first, second in sum_pairs])
    # A polynomial is a product of distinct linear factors exactly if it divides x^p - x.
    if _compute_power([1, 0], _PRIME, polynomial) != _divide([1, 0], polynomial)[1]:
        return None
    members = similar_members ^ {root - 1 for root in _find_roots(polynomial)}
    return members if create_sketch(members) == sketch else None


def _find_recurrence(terms: list[int]) -> _Polynomial:
    """Return the characteristic polynomial of the shortest linear recurrence that generates `terms`."""
    current = previous = [1] + [0] * len(terms)
    degree, previous_discrepancy = 0, 1
    for index in range(len(terms)):
        previous = [0, *previous[:-1]]
        discrepancy = sum(map(operator.mul, current, terms[index::-1])) % _PRIME
        factor = discrepancy * pow(previous_discrepancy, -1, _PRIME)
        corrected = [
            (first - factor * second) % _PRIME for first, second in zip(current, previous, strict=True)
        ]
        if discrepancy and 2 * degree <= index:
            previous, previous_discrepancy, degree = current, discrepancy, index + 1 - degree
        current = corrected
    return current[: degree + 1]


def _find_roots(polynomial: _Polynomial) -> list[int]:
    """Return the roots of a product of distinct linear factors."""
    if len(polynomial) <= 2:
        return [-constant * pow(polynomial[0], -1, _PRIME) % _PRIME for constant in polynomial[1:]]
    factors = (_extract_residue_factor(polynomial, shift) for shift in itertools.count())
    factor = next(factor for factor in factors if 1 < len(factor) < len(polynomial))
    return _find_roots(factor) + _find_roots(_divide(polynomial, factor)[0])


def _extract_residue_factor(polynomial: _Polynomial, shift: int) -> _Polynomial:
    """Return the factor with the roots r for which r + `shift` is a quadratic residue: about half of them."""
    remainder = _compute_power([1, shift], _PRIME // 2, polynomial)
    remainder[-1] -= 1
    remainder = _normalize(remainder)
    while remainder:
        polynomial, remainder = remainder, _divide(polynomial, remainder)[1]
    return polynomial


def _normalize(coefficients: list[int]) -> _Polynomial:
    return list(itertools.dropwhile(operator.not_, (value % _PRIME for value in coefficients)))


def _divide(dividend: _Polynomial, divisor: _Polynomial) -> tuple[_Polynomial, _Polynomial]:
    """Return the quotient and the remainder."""
    quotient, remainder, inverse = [], list(dividend), pow(divisor[0], -1, _PRIME)
    for offset in range(len(dividend) - len(divisor) + 1):
        quotient.append(remainder[offset] * inverse % _PRIME)
        for index, coefficient in enumerate(divisor, offset):
            remainder[index] -= quotient[-1] * coefficient
    return quotient, _normalize(remainder)


def _multiply(first: _Polynomial, second: _Polynomial) -> _Polynomial:
    product = [0] * (len(first) + len(second) - 1)
    for offset, factor in enumerate(first):
        for index, coefficient in enumerate(second, offset):
            product[index] += factor * coefficient
    return product


def _compute_power(base: _Polynomial, exponent: int, modulus: _Polynomial) -> _Polynomial:
    power = [1]
    for bit in f"{exponent:b}":
        power = _multiply(power, power)
        power = _divide(_multiply(power, base) if bit == "1" else power, modulus)[1]
    return power
