"""What an array keeps of a signal besides its description: gaps, weights and phases."""

from datetime import datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import errors, units
from .ingest import CHUNK_BYTES, Source
from .origin import Origin, places_in_origin
from .signal import Signal

POWER = ("filterbank", "profile")


def inherit(source: Source, data: Any, origin: Origin, model: Signal | None, kind: str, start: Any) -> None:
    """Give a source that is to be stored as some kind what it keeps of its origin, or else of its model."""
    part_of = origin.signal if origin.signal is not None and not origin.whole and origin.signal.kind in POWER else None
    try:
        if part_of is not None and (kind == part_of.kind or model is None):
            _inherit_part(source, part_of, kind, *places_in_origin(data, origin))
        elif model is not None:
            if model.kind == kind == "profile" and source.samples != len(model) and not origin.whole:
                _check_start_of_part(model, start)
            _inherit_all(source, model, kind)
    except errors.NotFound as cause:
        raise errors.NotFound(
            "the samples' signal has been dropped, so they can't keep its gaps or weights: undrop it, "
            "or to store them all as valid, give np.array(samples) with no like"
        ) from cause


def _inherit_all(source: Source, model: Signal, kind: str) -> None:
    if model.kind in POWER:
        if model.shape[:2] == (source.samples, source.nchan) and model._whole_info().get("weighted"):
            weights = model.weights[:, :, 0]
            source.gaps, source.weights = _gaps_where_zero(weights, source.npol), weights if kind in POWER else None
    elif model.shape == (source.samples, source.nchan, source.npol):
        info = model._whole_info()
        listed = model._gaps() if info.get("has_gaps") else []
        if info.get("keeps_weights") or any(gap.get("weighed") for gap in listed):
            raise errors.Invalid(
                f"{model.ref} is the spectrum of power with weights, which an array lacks: copy it with dump and "
                "load, or store np.array(samples) with no like, which has no gaps"
            )
        if listed and model.kind == "voltage":
            _check_gaps_placed(model)
        source.gaps = [gap | {"inherited": True} for gap in listed]  # which keeps the values in them


def _check_gaps_placed(model: Signal) -> None:
    """Refuse to copy gaps whose own weights the cluster refuses."""
    try:
        model.weights[0, 0, 0]
    except errors.Invalid as cause:
        raise errors.Invalid(f"{cause}. To store all as valid, give np.array(signal[:]) with no like") from cause


def _inherit_part(source: Source, whole: Signal, kind: str, samples: NDArray[Any], channels: NDArray[Any]) -> None:
    """Take the phase and weights of a part of a filterbank or profile, given where each value lies in that."""
    if whole.kind == kind == "profile":
        bins = whole.info["bins"]
        source.first_bin = int(samples[0, 0] % bins)
        if ((samples.T - np.arange(source.samples)) % bins != source.first_bin).any():
            raise errors.Invalid(
                f"this part of {whole.ref} skips or reorders bins, which would get the wrong phases: "
                "take whole sub-integrations"
            )
    if whole._whole_info().get("weighted"):
        first = samples.min()
        weights = whole.weights[first : samples.max() + 1, :, 0][samples - first, channels]
        source.gaps, source.weights = _gaps_where_zero(weights, source.npol), weights if kind in POWER else None


def _check_start_of_part(profile: Signal, start: Any) -> None:
    """Refuse a new array that may be a part of a profile, unless its start shows that it does not begin in mid-turn."""
    if start is None:
        raise errors.Invalid(
            f"the array is not as long as {profile.ref}, and a new array doesn't say at which bin it begins: "
            "take whole sub-integrations, and give the start of the first"
        )
    try:
        own, first = (datetime.fromisoformat(units.utc_text(time)) for time in (start, profile.start))
    except ValueError as cause:
        raise errors.Invalid(f"the start {start} can't be placed in {profile.ref}: {cause}") from cause
    sample = round((own.replace(tzinfo=own.tzinfo or first.tzinfo) - first).total_seconds() * profile.sample_rate_hz)
    if 0 < sample < len(profile) and sample % profile.info["bins"]:
        raise errors.Invalid(
            f"by its start, the array begins at bin {sample % profile.info['bins']} of {profile.ref}, so its bins "
            "would get the wrong phases: take whole sub-integrations"
        )


def _gaps_where_zero(weights: NDArray[Any], npol: int) -> list[dict[str, Any]]:
    """Return a gap for each run of samples with no weight, in all the polarisations of its channel."""
    edges = np.argwhere(np.diff(weights.T == 0, prepend=False, append=False)).reshape(-1, 4).tolist()
    gaps: list[dict[str, Any]] = []
    latest: dict[tuple[int, int], dict[str, Any]] = {}
    for channel, start, _, stop in edges:
        stream = channel * npol
        if (gap := latest.get((start, stop))) and gap["stream"] + gap["streams"] == stream:
            gap["streams"] += npol
        else:
            latest[start, stop] = {"stream": stream, "streams": npol, "from": start, "to": stop, "inherited": True}
            gaps.append(latest[start, stop])
    return gaps


class _TwoBits(Source):
    """An array whose values are the four levels of a 2-bit recording, or zero in its gaps."""

    def __init__(self, plain: Source, coding: dict[str, Any]) -> None:
        vars(self).update(vars(plain))
        self.coding = coding
        self._levels = np.array(coding["levels"], np.float32)
        self._valid = np.empty((self.samples, self.nchan * self.npol), bool)

    def _values(self, start: int, stop: int) -> NDArray[Any]:
        """Return the real values by stream, time and part."""
        return np.frombuffer(super().rows(start, stop), "<f4").reshape(self.nchan * self.npol, stop - start, -1)

    def fits(self) -> bool:
        """Say whether the array is such, and if so take its gaps from its zeros."""
        step = max(1, CHUNK_BYTES // self.step_bytes)
        for start in range(0, self.samples, step):
            values = self._values(start, min(start + step, self.samples))
            valid = np.isin(values, self._levels).all(axis=2)
            if values[~valid].any():
                return False
            self._valid[start : start + step] = valid.T
        self.gaps = [gap | {"inherited": False} for gap in _gaps_where_zero(self._valid, 1)]
        return True

    def lacks(self, start: int, stop: int, stream: int) -> bool:
        return not self._valid[start:stop, stream].any()

    def rows(self, start: int, stop: int) -> memoryview:
        values = self._values(start, stop).reshape(self.nchan * self.npol, -1)
        bits = np.stack([np.isin(values, self._levels[[bit, 3]]) for bit in (1, 2)], axis=2)
        return np.packbits(bits.reshape(len(values), -1), axis=1, bitorder="little").data.cast("B")

    def is_copy_of(self, model: Signal) -> bool:
        """Say whether the array, which fits, has a signal's own samples.

        One of another shape can't be compared. It is taken for a part if it has every level, as noise does, and
        zeros only if the signal has gaps.
        """
        step, seen = max(1, CHUNK_BYTES // self.step_bytes), set()
        spans = [(start, min(start + step, self.samples)) for start in range(0, self.samples, step)]
        if model.shape == (self.samples, self.nchan, self.npol):
            return all(np.array_equal(self._convert(start, stop), model[start:stop]) for start, stop in spans)
        for start, stop in spans:
            seen |= {level for level in self._levels if (self._values(start, stop) == level).any()}
        return len(seen) == len(self._levels) and (not self.gaps or bool(model._whole_info().get("has_gaps")))


def at_two_bits(source: Source, coding: dict[str, Any]) -> Source:
    """Return a source in some coding, if that has 2 bits and holds it exactly. Jobs then keep its bursts' fluence."""
    if (
        coding["bits"] != 2
        or 0 in coding.get("levels", [0])
        or source.coding != {"bits": 32, "complex": coding["complex"]}
    ):
        return source
    packed = _TwoBits(source, coding)
    return packed if packed.fits() else source


def as_recorded(source: Source, origin: Origin, model: Signal) -> Source:
    """Return a source at 2 bits only if it is a recording's own samples, since jobs give those other levels."""
    packed = at_two_bits(source, model.info["coding"])
    if not isinstance(packed, _TwoBits):
        return source
    if origin.signal is not None and origin.signal.info["coding"] == packed.coding:
        unchanged = origin.fetch is None or origin.fetch.is_unchanged()
    else:
        unchanged = packed.is_copy_of(model)
    return packed if unchanged else source
