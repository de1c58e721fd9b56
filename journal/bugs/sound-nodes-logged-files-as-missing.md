# Sound nodes logged stored files as missing or damaged

- **Found by** model testers on 75 and 498 machines. Both copies were there later. The files were of a recording that was placed by hand, while a holder was paused or just after a restart.
- **Cause.** A read whose homes are out of reach turns to the third home, which may not have been given its copy yet. That node reports the missing name. `mendFiles` then logged every report that
  matched a copy on the node, third copies included, without looking at the file. Reports name no segment, so one could also match a sound copy on another disk.
- **How sure.** The test shows that this gives the message with no file lost, and it fits both sightings. The clusters are gone, so their own files could not be examined.
- **Fix.** The message needs a file that is damaged now, or missing now from one of its two homes. It gives the cause, so another sighting will say which.
- **Test.** `TestAThirdCopyThatIsYetToBeMadeIsNotLoggedAsLost`.
