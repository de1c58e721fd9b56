# A noise diode's scan was exported as a pulsar's

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The archive of its copy said `PSR`.
- **Cause.** A `.dada` must have a `MODE`, the export made one up, and archives believed it first.
- **Fix.** The export writes `CAL` if the header says so. An archive does not take an exported file's `MODE PSR` over its other keys.
- **Cost.** None.
- **Test.** `TestANoiseDiodesScanIsStillOneOnceExported`.
