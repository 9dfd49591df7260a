# N68: commands failed while hub 1 hung

- **Found by** an independent tester, a model.
- **Symptom.** On a chain of two shards with hub 1 paused, `import` and `export` exited 1 after 70 s, although hubs 2 and 3 served.
- **Cause.** The client's URLs were ordered by hub. With 35 s for an attempt and 60 s for a request, it reached only two nodes of hub 1.
- **Fix.** The URLs are ordered by shard, so that the second attempt goes to another hub.
- **Cost.** A command still waits 35 s for the hub that hangs, and an import waits twice.
- **Test.** `paused_hub_fails_commands.py`.
