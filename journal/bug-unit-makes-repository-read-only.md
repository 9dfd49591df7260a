# The systemd unit made the repository read-only

- **Found by** an independent tester, a model, from systemd.exec(5), and shown with a read-only bind mount.
- **Symptom.** With the runbook's `file:/mnt/backup/escrow`, every hub write got 503.
- **Cause.** `ProtectSystem=strict` without `ReadWritePaths`. The earlier trial of the runbook had its repository in `/var/lib/escrow`.
- **Fix.** `ProtectSystem=full` and `ProtectHome=read-only`, and an order after `remote-fs.target`. The runbook gives the user one uid on all hosts, because
  the repository's directories have mode 0700 and `useradd --system` picks any free uid.
- **Rejected.** `ReadWritePaths=-/mnt/backup` fixes only the example's path, and `backup enable --url` would need a drop-in and a restart of all hubs.
  `RequiresMountsFor` would keep a hub down while its repository is.
- **Cost.** A node can write wherever its user may, outside the system's directories.
- **Test.** `SystemdUnitTest` compares the unit's settings with the runbook's path. systemd itself was not run.
