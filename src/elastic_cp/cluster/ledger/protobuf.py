"""As much of Protocol Buffers as etcd's files need: flat messages of integers and strings of bytes."""


def fields(message: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    """A protobuf message's integers and its strings of bytes, by field."""
    integers, strings, offset = {}, {}, 0
    while offset < len(message):
        key, offset = _varint(message, offset)
        value, offset = _varint(message, offset)
        if key & 7:
            strings[key >> 3], offset = message[offset : offset + value], offset + value
        else:
            integers[key >> 3] = value
    return integers, strings


def _varint(data: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for place in range(10):
        value |= (data[offset + place] & 0x7F) << 7 * place
        if data[offset + place] < 0x80:
            return value & (1 << 64) - 1, offset + place + 1
    raise IndexError("an integer has no end")


def message(*values: int | bytes) -> bytes:
    """A protobuf message with these as its first fields."""
    data = bytearray()
    for field, value in enumerate(values, 1):
        number, rest = (value, b"") if isinstance(value, int) else (len(value), value)
        data.append(field << 3 | (0 if isinstance(value, int) else 2))
        while number >= 0x80:
            data.append(number & 0x7F | 0x80)
            number >>= 7
        data.append(number)
        data += rest
    return bytes(data)
