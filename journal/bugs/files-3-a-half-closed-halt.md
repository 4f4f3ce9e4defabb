# files 3: a halt from a caller that closed its sending half was dropped

**Found by** outside testing of the doors, at f41fdff8.

**How it showed.** 52 of 60 had no answer, and six were not carried out.

**Cause.** hyper drops a request at the end of its input, unless `half_close` is set.

**Fix.** The end of the input is kept from it while a POST is under way. A FIX connection also carries out the cancels that it has read.

**Test.** The second door of `try_doors`, in `gateway/src/brakes/tests.rs`.

**Cost.** A POST whose caller has closed its socket is now carried out, and keeps its connection until then.
