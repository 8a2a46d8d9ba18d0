# Bug 747: `drain --gone` removed a machine and said that nothing was changed

Status: fixed.

**Found by** an independent test of upgrades and recoveries, on real processes of `d796e2ab`.

**How it showed.** With machines of `49cb1986`, the command drained the machine, and then exited with 3.

**Cause.** Those machines do not know the request that forgets one, and its refusal was passed on as that of the whole command.

**Fix.** The command first looks for a machine that knows the request, and refuses if there is none. A failure after the drain exits with 4, and says what is left to do.

**Cost.** One more probe of each machine.

**Test.** The case `747-drain-gone-among-old-machines`.
