"""Arrays that remember which private signals their values came from, so that they are private when stored."""

import weakref
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray


class Origin(Protocol):
    """A Signal, or what is known of one."""

    def _embargoes_now(self) -> list[dict[str, Any]]: ...

    def _embargoes_known(self) -> list[dict[str, Any]]: ...


class _Pickled(NamedTuple):
    """Stands for a Signal in a pickled array, which must open without the cluster's credentials."""

    embargoes: tuple[tuple[tuple[str, Any], ...], ...]

    def _embargoes_known(self) -> list[dict[str, Any]]:
        return [dict(embargo) for embargo in self.embargoes]

    def _embargoes_now(self) -> list[dict[str, Any]]:
        return self._embargoes_known()


# By the id of the array that owns some memory, so that a plain view of it is known too.
_origins: dict[int, frozenset[Origin]] = {}


def owner_of(array: NDArray[Any]) -> NDArray[Any]:
    while isinstance(array.base, np.ndarray):
        array = array.base
    return array


def _mark(array: NDArray[Any], origins: frozenset[Origin]) -> None:
    owner = owner_of(array)
    if id(owner) not in _origins:
        weakref.finalize(owner, _origins.pop, id(owner), None)
    _origins[id(owner)] = origins | origins_of(owner)


class PrivateArray(np.ndarray[Any, Any]):
    """An ndarray of private samples. So is whatever numpy copies or computes from it."""

    def __array_finalize__(self, source: object) -> None:
        _mark(self, origins_of(source))

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        given = options.get("out", ())
        origins = origins_of([inputs, list(options.values())])
        result = getattr(ufunc, method)(*_plain(inputs), **{key: _plain(value) for key, value in options.items()})
        for out in given:
            if isinstance(out, np.ndarray):
                _mark(out, origins)
        return given[0] if len(given) == 1 else private(result, origins)

    def __array_function__(self, function: Any, types: Any, args: Any, options: Any) -> Any:
        origins = origins_of([args, list(options.values())])
        if all(kind in (np.ndarray, PrivateArray) for kind in types):
            result = super().__array_function__(function, types, args, options)
        else:  # given plain arrays, numpy leaves the call to the other type, such as astropy's Quantity
            result = function(*_plain(args), **{key: _plain(value) for key, value in options.items()})
        out = args[0] if function in (np.copyto, np.put, np.place, np.putmask) and args else options.get("out")
        if isinstance(out, np.ndarray):
            _mark(out, origins)
        return out if out is not None and result is not None else private(result, origins)

    def __setitem__(self, key: Any, value: Any) -> None:
        super().__setitem__(key, value)
        _mark(self, origins_of(value))

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        known = tuple(tuple(embargo.items()) for origin in origins_of(self) for embargo in origin._embargoes_known())
        return private, (np.asarray(self), frozenset([_Pickled(known)]))


def private(value: Any, origins: frozenset[Origin]) -> Any:
    """Mark an array, or those in a list or a tuple. Another subclass keeps its type, and so passes no mark on."""
    if type(value) in (list, tuple):
        return type(value)(private(item, origins) for item in value)
    if not isinstance(value, np.ndarray) or not origins:
        return value
    _mark(value, origins)
    return value.view(PrivateArray) if type(value) is np.ndarray else value


def _plain(value: Any) -> Any:
    if type(value) in (list, tuple):
        return type(value)(map(_plain, value))
    return np.asarray(value) if isinstance(value, PrivateArray) else value


def origins_of(value: Any) -> frozenset[Origin]:
    """Return the private signals behind an array, a view of one, or the arrays in some lists or tuples."""
    if isinstance(value, list | tuple):
        return frozenset().union(*map(origins_of, value))
    return _origins.get(id(owner_of(value)), frozenset()) if isinstance(value, np.ndarray) else frozenset()
