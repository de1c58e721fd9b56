# A private result's description showed its options

Outsiders got a private result's description with its start and DM taken out. The header still had the RM that was removed, the rate gave the period of a fold by turns, and the seconds folded gave the sweep, and so the DM.

Taking out three more fields would have left the next new one public. The description is now built from a list of what may be shown. The cost is that outsiders no longer find such a result by its source, only its recording.
The shape stays public, and so still bounds a trimmed sweep and the number of turns.
