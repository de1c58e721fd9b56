# tempo2 misread other programs' ephemerides

- **Found by.** A model tester: a file with no `UNITS` lost up to half of a binary's pulse, PINT's `PWF0_1` lost all of it, and `TZRSITE ssb` was refused.
- **More of the kind,** from reading tempo2's parser. It tries each word of an unknown line as a name, so `EFAC -fe P 1.1` sets the period. It takes `P1` in 1e-15,
  lets `EPHVER 2` overrule `UNITS TCB`, skips `CLOCK` as a comment, and ignores `FB1` in most models.

## Options

| Option | Result |
|---|---|
| Pass on tempo2's warnings | Failed. It names one unknown parameter in a run, often a harmless `DMX`, and none that begins with C, F, I, PB, OM, T0 or A1. |
| Run tempo2 in both time scales and compare | Not built: it needs a second run in Go and in Python, and SQL has no client to run it. |
| Read every file with no `UNITS` as TDB | Rejected: it moves the error to files written for tempo2, such as the tutorial's. |
| A table of parameters, and a bound on the drift, both on the node | Chosen. The clients only take the text that `POST /v1/tempo2` returns. |

The bound is the lead of TCB, about 23 s, times the change in apparent spin frequency, plus the lead's own gain. For a lone pulsar, and for a circular orbit at its
greatest acceleration, it is within 10% of what two runs of tempo2 give. For an eccentric orbit it assumes periastron, and so refuses more than it must.

## On real files

The 90 par files in the repositories of PINT and tempo2, for a scan of 10 minutes and 1,000 bins:

| Files | Outcome |
|---|---|
| 48 | unchanged, of which one is refused for its time scale |
| 28 | only lines made comments; tempo2's answer is the same byte for byte |
| 6 | changed on purpose: `STIGMA`, `CLOCK`, `UNITS`, `PHOFF`, `ssb` |
| 8 | refused: piecewise spin (2), orbital waves (2, on which tempo2 crashes), a triple, a solar wind model, a misspelt name, and no pulsar |

PINT and TEMPO were not run. `PHOFF`'s sign is from PINT's source, and psrcat's names are from memory.

## Cost

A parameter that a later tempo2 learns is refused until `parameters.go` lists it; `--predictor` with `--dm` serves meanwhile. Terms of microseconds that a model
lacks are let through, since catalogues list them beside any model.
