"""Runs old_disks_ignore_end_of_log.py with a change of the repository, after which node.json names the new one."""

import os
import pathlib
import runpy

os.environ["REMEDY"] = "change"
runpy.run_path(str(pathlib.Path(__file__).with_name("old_disks_ignore_end_of_log.py")))
