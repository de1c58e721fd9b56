# An archive mistimed the outer channels of a close binary

- **Found by** a model tester who wrote none of the code.
- **How it showed.** At 40 to 44 MHz, arrivals lay on a parabola, up to 36 µs from tempo2's.
- **Cause.** Each channel's delay was put back as so many periods, though the orbit changes the period within that delay.
- **Fix.** Each channel is turned by the phase that the predictions gain in its delay. Arrivals are then within 5.5 µs, as with `--reference channel`.
- **Cost.** PSRCHIVE aligns channels at one period, so adding them now smears such an archive as it does any other program's. The export says so if that is over 5e-4 of a turn. Refusing would have left no archive at all.
- **Test.** `TestAChannelIsTurnedByThePhaseThatPassesInItsDelay`.
