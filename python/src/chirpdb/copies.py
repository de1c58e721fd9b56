"""What an array keeps of a signal besides its description: gaps, weights and phases."""

from datetime import datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import errors, units
from .ingest import Source
from .origin import Origin, places_in_origin
from .signal import Signal

POWER = ("filterbank", "profile")


def inherit(source: Source, data: Any, origin: Origin, model: Signal | None, kind: str, start: Any) -> None:
    """Give a source that is to be stored as some kind what it keeps of its origin, or else of its model."""
    part_of = origin.signal if origin.signal is not None and not origin.whole and origin.signal.kind == kind else None
    try:
        if part_of is not None and kind in POWER:
            _inherit_part(source, part_of, *places_in_origin(data, origin))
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
        source.gaps = [gap | {"inherited": True} for gap in listed]  # which keeps the values in them


def _inherit_part(source: Source, whole: Signal, samples: NDArray[Any], channels: NDArray[Any]) -> None:
    """Take the phase and weights of a part of a filterbank or profile, given where each value lies in that."""
    if whole.kind == "profile":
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
        source.gaps, source.weights = _gaps_where_zero(weights, source.npol), weights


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
