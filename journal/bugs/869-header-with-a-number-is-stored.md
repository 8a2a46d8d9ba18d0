# Bug 869: the header `sha256,file` was stored as a record

Status: fixed

## How it showed

An independent reading of the fix of [bug 855](855-other-header-is-stored-as-a-record.md) found it. `import` into a table of bytes took a first line such as `sha256,file` or `ISO3166,Country` for a record.

## Cause

Any key with three digits was taken for an id.

## Fix

A word that is followed by a number counts as an id only if a later key has its length or its form. Otherwise the file is refused, with the advice to begin it with `key,value`.

## Test

`an_ambiguous_file_of_bytes_is_refused_with_the_cause`, in `crates/cli/src/commands/import/tests.rs`.
