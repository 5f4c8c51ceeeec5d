"""Fixed-length vectors for compiled loops, where the compiler's own vectorization is several times slower.

LLVM splits a vector into as many registers as the processor needs, so the code and its results are the same
on every processor. The operators work lane by lane, on two vectors of one type or on a vector and a scalar.
A shift by the lane's width or more is undefined. No function checks bounds.
See journal/decisions/pipeline-vectors.md.
"""

# mypy: allow-untyped-calls

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import extending, types
from numba.core import cgutils


def _intrinsic(function: Callable[..., Any]) -> Any:
    return extending.intrinsic(prefer_literal=True)(function)


class VectorType(types.Type):
    def __init__(self, dtype: Any, lane_count: int) -> None:
        self.dtype, self.lane_count = dtype, lane_count
        super().__init__(f"vector_{lane_count}_{dtype}")


class _VectorModel(extending.models.PrimitiveModel):
    def __init__(self, manager: Any, vector: VectorType) -> None:
        lane_type = manager.lookup(vector.dtype).get_value_type()
        super().__init__(manager, vector, ir.VectorType(lane_type, vector.lane_count))


extending.register_model(VectorType)(_VectorModel)


def _get_pointer(context: Any, builder: Any, signature: Any, arguments: Any, value_type: Any) -> Any:
    """The first two `arguments` are a contiguous array and a flat index."""
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(data, [arguments[1]]), value_type.as_pointer())


def _shuffle(builder: Any, first: Any, second: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(ir.IntType(32), len(lanes))(lanes))


def _broadcast(context: Any, builder: Any, value: Any, value_type: Any, vector: VectorType) -> Any:
    if value_type == vector:
        return value
    lane = context.cast(builder, value, value_type, vector.dtype)
    first = builder.insert_element(context.get_value_type(vector)(None), lane, ir.IntType(32)(0))
    return _shuffle(builder, first, first, [0] * vector.lane_count)


@_intrinsic
def load_vector(_context: Any, array: Any, index: Any, lane_count: Any) -> Any:
    """Return `lane_count` elements from the flat `index` of `array`. `lane_count` is a constant."""
    vector = VectorType(array.dtype, lane_count.literal_value)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_pointer(context, builder, signature, arguments, context.get_value_type(vector))
        return builder.load(pointer, align=1)

    return vector(array, types.intp, lane_count), generate


@_intrinsic
def store_vector(_context: Any, array: Any, index: Any, vector: Any) -> Any:
    """Copy the bytes of `vector` to the flat `index` of `array`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _get_pointer(context, builder, signature, arguments, arguments[2].type)
        builder.store(arguments[2], pointer, align=1)

    return types.none(array, types.intp, vector), generate


@_intrinsic
def prefetch_element(_context: Any, array: Any, index: Any) -> Any:
    """Start to load the cache line of the flat `index` of `array`, which may be out of bounds."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer, flag = _get_pointer(context, builder, signature, arguments, ir.IntType(8)), ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, flag, flag, flag])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, [pointer, flag(0), flag(2), flag(1)])  # For reading, into the second level.

    return types.none(array, types.intp), generate


@_intrinsic
def convert_vector(_context: Any, vector: Any, number_class: Any) -> Any:
    """Convert the lanes from integers to floats, or to a narrower type of their kind."""
    result = VectorType(number_class.instance_type, vector.lane_count)

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        if isinstance(vector.dtype, types.Float):
            convert = builder.fptrunc
        elif isinstance(result.dtype, types.Float):
            convert = builder.sitofp if vector.dtype.signed else builder.uitofp
        else:
            convert = builder.trunc
        return convert(arguments[0], context.get_value_type(result))

    return result(vector, number_class), generate


@_intrinsic
def count_leading_zeros(_context: Any, vector: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        function_type = ir.FunctionType(arguments[0].type, [arguments[0].type, ir.IntType(1)])
        name = f"llvm.ctlz.v{vector.lane_count}i{vector.dtype.bitwidth}"
        function = cgutils.get_or_insert_function(builder.module, function_type, name)
        return builder.call(function, [arguments[0], cgutils.false_bit])

    return vector(vector), generate


@_intrinsic
def transpose_square(_context: Any, array: Any, start: Any, stride: Any, side: Any) -> Any:
    """Transpose in place the `side` x `side` elements from the flat index `start`. `side` is a power of 2."""
    count = side.literal_value

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        row_type = context.get_value_type(VectorType(array.dtype, count))
        indexes = (
            builder.add(arguments[1], builder.mul(arguments[2], arguments[2].type(row)))
            for row in range(count)
        )
        pointers = [_get_pointer(context, builder, signature, (arguments[0], i), row_type) for i in indexes]
        rows, half = [builder.load(pointer, align=1) for pointer in pointers], count // 2
        for _ in range(count.bit_length() - 1):  # Each round interleaves the two halves of the rows.
            rows = [
                _shuffle(builder, first, second, [offset + i // 2 + i % 2 * count for i in range(count)])
                for first, second in zip(rows[:half], rows[half:], strict=True)
                for offset in (0, half)
            ]
        for row, pointer in zip(rows, pointers, strict=True):
            builder.store(row, pointer, align=1)

    return types.none(array, types.intp, types.intp, side), generate


def _define_operator(functions: list[Any], integer_instruction: str, float_instruction: str = "") -> None:
    def create_typer(_context: Any) -> Any:
        return lambda vector, other: vector if isinstance(vector, VectorType) else None

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector, other = signature.args
        name = float_instruction if isinstance(vector.dtype, types.Float) else integer_instruction
        return getattr(builder, name)(arguments[0], _broadcast(context, builder, arguments[1], other, vector))

    for function in functions:
        extending.type_callable(function)(create_typer)
        for other_class in VectorType, types.Number:
            extending.lower_builtin(function, VectorType, other_class)(generate)


_define_operator([operator.add, operator.iadd], "add", "fadd")
_define_operator([operator.sub], "sub", "fsub")
_define_operator([operator.mul], "mul", "fmul")
_define_operator([operator.and_], "and_")
_define_operator([operator.or_, operator.ior], "or_")
_define_operator([operator.xor], "xor")
_define_operator([operator.lshift, operator.ilshift], "shl")
_define_operator([operator.rshift], "lshr")
