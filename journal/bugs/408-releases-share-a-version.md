# Bug 408: releases that cannot work together have the same version

Status: fixed.

**Symptom.** Three releases were all 0.1.0, so Maven kept a member's old client library, and an operator could not tell which release a node ran.

**Fix.** The version is raised with each release. The build writes it into one resource, which `wex --version`, `wex cluster status`, `/health` and `/metrics` show.

**Test.** `ReleaseVersionIT`.

**Cost.** None.
