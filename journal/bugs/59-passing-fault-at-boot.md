# Bug 59: a passing fault at boot kept a node down for good

Status: fixed

## How it showed

In an outside review, a name or an address that was not there yet, a wrong date and one failed read each made a node exit with 2. Its unit never restarts after that code.

## Cause

Every failure to resolve, to listen, or to load a certificate or the settings counted as bad input.

## Fix

A node or a proxy exits with 1 if its name does not resolve, if it cannot listen for a reason other than a port in use or forbidden, if the clock puts its certificate
out of date, or if a read of its files fails. The units also start after `time-sync.target`.

## Test

`startup::an_address_that_is_not_up_yet_is_no_bad_input` and `settings::a_certificate_that_the_clock_refuses_is_no_bad_input_to_a_service`. Without the fix both
found bad input. `settings::a_read_that_fails_at_a_start_is_no_bad_input_to_a_service` fails the reads of the settings, a key, the data directory and the watermark's directory in turn.
Without the fix it saw exit code 2.

## Tests that changed

`settings::a_switch_in_the_file_can_be_on_or_off` expected exit code 2 for an address that is not on the machine. It now expects 1, and the new message.

## Cost

A node with a misspelt name or an expired certificate is now restarted every second, and says why each time.

## Second reading

An independent reader found the changed test as strict as before. A port that is in use still exits with 2, by design: it usually means a second node for the same machine, which must stay down.
