# A result of an earlier release escaped an embargo through its response

- **Found by.** A one-line note, which named no steps. So 13 chains were made with the programs of 0.2.0 and 0.3.0, with the change of release at every step, which gave 74 histories.
  0.2.0's jobs were forgotten, by a build that keeps them for no days. 0.3.0 dumped each result. After the upgrade the dumps were loaded, and the observation behind the response was made private.
- **How it showed.** Under 0.2.0, `obs` gave the response `R`, `filter raw --response R` gave `res`, and `R` was dropped. Under 0.3.0, `res` gave `heir`, and was dropped. `set obs --project P` left `heir` public.
  Three histories leaked a stored result, and nine a loaded one.
- **Wrong guess.** That a result escapes the embargo of `R` itself. It lists `R`, deleted or not. What it lacks is what lay behind a deleted `R`.
- **Cause.** The upgrade took a result as traced if its inputs led back to a recording, which says nothing of responses. It looked behind a deleted response only for 0.2.0's own results, and a load never did.
- **Fix.** The sources that only a deleted input can have given a result are counted, if they are of 0.2.0 and their origin is unknown. The main input is left out, and one is allowed for a deleted recording.
  Any more may be a response, so the result is withheld like any untraced one. A load applies the same rule, and takes the IDs of a stored response as it does those of a stored input.
- **Failed first.** Taking any stored recording among the sources for the result's own withheld one whose recording was deleted, and whose response's was kept. It is told by its start.
  Counting only plain names missed a response whose name a recording had taken, which is listed as `R@1`.
- **Cost.** Two deleted steps in a row leave the same records as a deleted step and its deleted response. So a result of 0.2.0 that 0.3.0 had traced is withheld if those have since gone and their jobs are forgotten, as is one
  whose response of 0.2.0 has. Of the 74 histories' versions, 80 are listed, where 47 were. Their owners can publish them.
- **Left.** A cluster that 0.4.0.dev0 or dev1 has already upgraded is not judged again. If the deleted step and its response had one name, they count as one.
- **Tests.** `old_response_test.go` in `internal/storage/store`.
