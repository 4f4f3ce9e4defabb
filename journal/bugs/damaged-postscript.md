# A damaged postscript read as an older one, with no warning

**The problem.** A postscript that failed its checksum was ignored in silence, and the version before it was used. That is right for a
torn write, and a daemon recovers from an old disk. But a failing disk went unreported, while other files are warned of.

A plain warning would have been wrong at most starts: the checksum covers the base, so a sound file that an earlier base left fails it too.

| option | |
| --- | --- |
| empty both files for each new base | two more syncs, and a crash in between still gives a false warning |
| **write the base's hash behind each version** | chosen. A file that is sound for no base is warned of |

**What it costs.** 32 bytes in the same page. Files without them are read as before. Damage cannot be told from a torn write, so the warning names both.
