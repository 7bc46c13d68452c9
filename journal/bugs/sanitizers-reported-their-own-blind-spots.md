# Both sanitizer runs failed on code that they could not see

**Found by** `scripts/sanitize`. ThreadSanitizer reported "unlock of an unlocked mutex" three times. LeakSanitizer failed each command at its exit, so the run with AddressSanitizer ended within 20 s and covered almost nothing.

**Causes.** `std::timed_mutex` locks with `pthread_mutex_clocklock`, which the runtime of GCC 12 does not intercept; a program of one line gives the same report.
The interceptor of `fopencookie` keeps the cookie in memory that LeakSanitizer does not scan, and the output filter had no other pointer to it.

**Fix.** `TimedMutex` is a flag with a condition variable. The filter's two cookies have static references. Neither needs a suppression, and neither has a cost.

**Rejected.** A timeout on the system clock uses an intercepted function, but a clock that jumps would end or extend the wait.

**Test.** `scripts/sanitize`.
