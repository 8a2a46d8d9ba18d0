# Bug 771: a dying command passed for a live one, and a full folder took no note

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. After `timeout -s KILL` of a large import, the next put did not wait, and the import's delayed write replaced it. The same happened after any kill if `/dev/shm` was full.

## Cause

A note counted as a live command's while its file was locked, and Linux frees a dying process's memory before it closes its files. The note's time was the file's contents, and a failure to write those was ignored.

## Fix

A note is now a Unix socket, and its name has the time, so it needs no block. A thread of the command answers whoever connects. The next command waits for that answer, for the socket to close, or for the note's time, whichever comes first. So no threshold decides who is alive. If `/dev/shm` takes not even a name, the note goes to `/run`, and if no place takes it the command refuses to write.

| Option | Verdict |
|---|---|
| Keep the lock, and read `/proc/PID/status` for a pending SIGKILL | Containers that share `/dev/shm` do not share their process ids |
| Wait for every note, locked or not | A put would wait for a timeout beside any running import |
| Keep the time in the socket's modification time | A new socket has the time of day there until it is set, which reads as decades of uptime |

## Cost

A thread for each command that writes. A command that is stopped is waited for like a killed one, until its writes lapse. The notes of earlier releases are not read, nor do those read these. A computer with none of these folders still writes without a note.

## Test

The two tests in `crates/cli/src/killed.rs`, and those of killed commands in `late_commands.rs`.
