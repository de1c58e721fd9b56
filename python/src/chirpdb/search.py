"""What a search stores. pandas is optional, so it is imported when used."""

from decimal import Decimal
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from . import errors

if TYPE_CHECKING:
    from .signal import Signal

COLUMNS = {"pulse": int, "time": float, "utc": str, "recording_time": float, "dm": float, "snr": float, "width": float}


def pulses_of(table: "Signal") -> Any:
    import pandas

    page: dict[str, Any] = {"next": 0}
    rows = []
    while "next" in page:
        page = table._cluster.call("GET", "/v1/pulses", name=table.ref, skip=page["next"])
        rows += page["pulses"]
    types = COLUMNS | {"crowded": bool}
    frame = pandas.DataFrame(rows, columns=list(types)).astype(types)
    frame["utc"] = pandas.to_datetime(frame["utc"], utc=True, format="ISO8601")
    frame["reference"] = float(page["reference"])
    return frame


def dms_of(result: "Signal") -> NDArray[np.float64]:
    if result.kind not in ("pulses", "series"):
        raise errors.Invalid(f"{result.ref} is a {result.kind}, which no search made")
    info = result._whole_info()
    if info.get("withheld"):
        raise errors.Denied(f"{result.ref} is private, and so are its DMs")
    if "made_by" not in info:
        raise errors.Invalid(f"{result.ref} was ingested, so its DMs are not known")
    request = info["made_by"]["request"]
    if "dm_range" not in request:
        return np.sort(np.array(request["dm"], np.float64))
    low, high, step = (Decimal(str(float(number))) for number in request["dm_range"].split(":"))
    return np.array([low + i * step for i in range(int((high - low) // step) + 1)], np.float64)
