"""A fixed-size sketch from which a sparse vector over a prime field is recovered, given a similar vector.

A vector maps positions, from 1, to values other than 0. The sketch is the first 2 * MAX_DIFFERENCE sums of
value * position ** k, which are the syndromes of a Reed-Solomon code. Subtracting the sums of the similar
vector leaves a linear recurrence whose characteristic roots are the positions that differ. Berlekamp-Massey
finds the recurrence, and Cantor-Zassenhaus its roots.

Invariant: recovery always succeeds up to MAX_DIFFERENCE differing positions. Beyond that it may return
another vector, so the caller compares a digest.
"""

import itertools
import operator
from functools import lru_cache

MAX_DIFFERENCE = 16

Vector = frozenset[tuple[int, int]]
"""Pairs of a position and its value."""
_Polynomial = list[int]
"""Coefficients from the highest degree down. The zero polynomial is empty."""


@lru_cache(maxsize=16)
def compute_sums(vector: Vector, prime: int) -> tuple[int, ...]:
    positions, terms, sums = [item[0] for item in vector], [item[1] for item in vector], []
    for _ in range(2 * MAX_DIFFERENCE):
        terms = [term * position % prime for term, position in zip(terms, positions, strict=True)]
        sums.append(sum(terms) % prime)
    return tuple(sums)


@lru_cache(maxsize=16)
def recover_vector(sums: tuple[int, ...], similar: Vector, prime: int) -> Vector | None:
    """Return the vector behind `sums`, or None if it differs too much from `similar`."""
    sum_pairs = zip(sums, compute_sums(similar, prime), strict=True)
    terms = tuple((first - second) % prime for first, second in sum_pairs)
    if (differences := recover_differences(terms, prime)) is None:
        return None
    values = dict(similar)
    for position, difference in differences:
        values[position] = (values.get(position, 0) + difference) % prime
    return frozenset(item for item in values.items() if item[1])


@lru_cache(maxsize=256)
def recover_differences(terms: tuple[int, ...], prime: int) -> tuple[tuple[int, int], ...] | None:
    """Return the positions and values of the sparse vector whose sums are `terms`, or None if it has none."""
    polynomial = _find_recurrence(list(terms), prime)
    # A polynomial is a product of distinct linear factors exactly if it divides x^p - x.
    remainder = _divide([1, 0], polynomial, prime)[1]
    if not polynomial[-1] or _compute_power([1, 0], prime, polynomial, prime) != remainder:
        return None
    differences = []
    for root in _find_roots(polynomial, prime):
        # The quotient is 0 at every other root, so it isolates the difference at this one.
        quotient = _divide(polynomial, [1, -root], prime)[0][::-1]
        scale = sum(coefficient * pow(root, power, prime) for power, coefficient in enumerate(quotient, 1))
        differences.append((root, sum(map(operator.mul, quotient, terms)) * pow(scale, -1, prime) % prime))
    return tuple(differences)


def _find_recurrence(terms: list[int], prime: int) -> _Polynomial:
    """Return the characteristic polynomial of the shortest linear recurrence that generates `terms`."""
    current = previous = [1] + [0] * len(terms)
    degree, previous_discrepancy = 0, 1
    for index in range(len(terms)):
        previous = [0, *previous[:-1]]
        discrepancy = sum(map(operator.mul, current, terms[index::-1])) % prime
        factor = discrepancy * pow(previous_discrepancy, -1, prime)
        corrected = [
            (first - factor * second) % prime for first, second in zip(current, previous, strict=True)
        ]
        if discrepancy and 2 * degree <= index:
            previous, previous_discrepancy, degree = current, discrepancy, index + 1 - degree
        current = corrected
    return current[: degree + 1]


def _find_roots(polynomial: _Polynomial, prime: int) -> list[int]:
    """Return the roots of a product of distinct linear factors."""
    if len(polynomial) <= 2:
        return [-constant * pow(polynomial[0], -1, prime) % prime for constant in polynomial[1:]]
    factors = (_extract_residue_factor(polynomial, shift, prime) for shift in itertools.count())
    factor = next(factor for factor in factors if 1 < len(factor) < len(polynomial))
    return _find_roots(factor, prime) + _find_roots(_divide(polynomial, factor, prime)[0], prime)


def _extract_residue_factor(polynomial: _Polynomial, shift: int, prime: int) -> _Polynomial:
    """Return the factor with the roots r for which r + `shift` is a quadratic residue: about half of them."""
    remainder = _compute_power([1, shift], prime // 2, polynomial, prime)
    remainder[-1] -= 1
    remainder = _normalize(remainder, prime)
    while remainder:
        polynomial, remainder = remainder, _divide(polynomial, remainder, prime)[1]
    return polynomial


def _normalize(coefficients: list[int], prime: int) -> _Polynomial:
    return list(itertools.dropwhile(operator.not_, (value % prime for value in coefficients)))


def _divide(dividend: _Polynomial, divisor: _Polynomial, prime: int) -> tuple[_Polynomial, _Polynomial]:
    """Return the quotient and the remainder."""
    quotient, remainder, inverse = [], list(dividend), pow(divisor[0], -1, prime)
    for offset in range(len(dividend) - len(divisor) + 1):
        quotient.append(remainder[offset] * inverse % prime)
        for index, coefficient in enumerate(divisor, offset):
            remainder[index] -= quotient[-1] * coefficient
    return quotient, _normalize(remainder, prime)


def _multiply(first: _Polynomial, second: _Polynomial) -> _Polynomial:
    product = [0] * (len(first) + len(second) - 1)
    for offset, factor in enumerate(first):
        for index, coefficient in enumerate(second, offset):
            product[index] += factor * coefficient
    return product


def _compute_power(base: _Polynomial, exponent: int, modulus: _Polynomial, prime: int) -> _Polynomial:
    power = [1]
    for bit in f"{exponent:b}":
        power = _multiply(power, power)
        power = _divide(_multiply(power, base) if bit == "1" else power, modulus, prime)[1]
    return power
