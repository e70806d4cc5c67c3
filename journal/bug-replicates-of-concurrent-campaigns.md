# Campaigns with a linked `replicates/` used each other's external-advisor runs

Found by a model's independent test of campaigns.

- **Symptom.** Two concurrent campaigns that differed in a variable of `advisor.environment` linked the same runs, so a harmless advisor was `harmed`. So was a damaged verdict that was rebuilt without its links.
- **Cause.** The numeric suffix depended on which directories existed at the first request, and nothing on disk recorded their owner.
- **Fix.** Behind a link, a new run's name ends in a digest: of the code and the specification if the run is deterministic, and otherwise of the manifest of the run that it replicates, which has wall times. The search for a free suffix is deleted.
- **Rejected.** A campaign id needs a file that can be lost, and a copy of the campaign would keep it even for a repeated experiment. The first attempt hashed the evidence too, which changes when traces are deleted.
- **Limit.** Copies of one advised run or live control share their replicates. Concurrent campaigns can both execute a deterministic run; the later one replaces the equal earlier one, which remains as `*.damaged-*`.
- **Test.** `test_replicates_of_an_external_advisor_are_not_shared`; both cases failed without the fix.
- **Cost.** 17 more characters in a name, and a manifest hashed for each nondeterministic run, only behind a link. Time was not measured.
