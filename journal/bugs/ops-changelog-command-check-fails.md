# The changelog's check of job commands refused every command

A model, as tester, ran the upgrade step as written. It lacked `--repository` and a host, so it exited with status 2 for a valid command too. The step now gives the whole command, which was run with a valid and a refused command.
