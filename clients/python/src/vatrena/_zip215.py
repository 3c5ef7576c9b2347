"""Ed25519 verification under the ZIP-215 rules, which the validators apply.

ZIP-215 accepts non-canonical point encodings and checks the cofactored equation, so it accepts
a superset of the signatures that OpenSSL accepts. OpenSSL therefore decides the common case, and
the integer arithmetic here decides only what OpenSSL refuses. It handles no secrets.
"""

import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

_FIELD_PRIME = 2**255 - 19
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_CURVE_D = -121665 * pow(121666, -1, _FIELD_PRIME) % _FIELD_PRIME
_SQRT_MINUS_ONE = pow(2, (_FIELD_PRIME - 1) // 4, _FIELD_PRIME)
_COFACTOR = 8

# Extended twisted Edwards coordinates (X, Y, Z, T), as in RFC 8032, section 5.1.4.
_Point = tuple[int, int, int, int]

_IDENTITY: _Point = (0, 1, 1, 0)
_BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
_BASE_Y = 4 * pow(5, -1, _FIELD_PRIME) % _FIELD_PRIME
_NEGATED_BASE: _Point = (-_BASE_X, _BASE_Y, 1, -_BASE_X * _BASE_Y)


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Return whether `signature` on `message` is valid for `public_key` under ZIP-215."""
    if len(public_key) != 32 or len(signature) != 64:
        return False
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        return check_cofactored_equation(public_key, message, signature)
    return True


def check_cofactored_equation(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Return whether S is reduced and [8](R + [k]A - [S]B) is the identity."""
    key_point = _decode_point(public_key)
    commitment = _decode_point(signature[:32])
    response = int.from_bytes(signature[32:], "little")
    if key_point is None or commitment is None or response >= _GROUP_ORDER:
        return False
    digest = hashlib.sha512(signature[:32] + public_key + message).digest()
    challenge = int.from_bytes(digest, "little") % _GROUP_ORDER
    difference = _add_points(
        _add_points(commitment, _multiply_point(key_point, challenge)),
        _multiply_point(_NEGATED_BASE, response),
    )
    x, y, z, _ = _multiply_point(difference, _COFACTOR)
    return x == 0 and y == z


def _decode_point(encoding: bytes) -> _Point | None:
    """Decode a point, accepting an unreduced y and a sign bit on x = 0."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, _FIELD_PRIME) % _FIELD_PRIME
    x = pow(x_squared, (_FIELD_PRIME + 3) // 8, _FIELD_PRIME)
    if x * x % _FIELD_PRIME != x_squared:
        x = x * _SQRT_MINUS_ONE % _FIELD_PRIME
    if x * x % _FIELD_PRIME != x_squared:
        return None
    if x % 2 != sign:
        x = -x
    return (x, y, 1, x * y)


def _add_points(left: _Point, right: _Point) -> _Point:
    a = (left[1] - left[0]) * (right[1] - right[0]) % _FIELD_PRIME
    b = (left[1] + left[0]) * (right[1] + right[0]) % _FIELD_PRIME
    c = 2 * _CURVE_D * left[3] * right[3] % _FIELD_PRIME
    d = 2 * left[2] * right[2] % _FIELD_PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return (e * f % _FIELD_PRIME, g * h % _FIELD_PRIME, f * g % _FIELD_PRIME, e * h % _FIELD_PRIME)


def _multiply_point(point: _Point, scalar: int) -> _Point:
    product = _IDENTITY
    for bit in f"{scalar:b}":
        product = _add_points(product, product)
        if bit == "1":
            product = _add_points(product, point)
    return product
