// Adds to the wall clock the seconds in the page before this code.
int __vdso_clock_gettime(long clock, long *seconds) {
  long result, here;
  __asm__ volatile("syscall" : "=a"(result) : "a"(228), "D"(clock), "S"(seconds) : "rcx", "r11", "memory");
  __asm__("lea 0(%%rip), %0" : "=r"(here));
  if (clock == 0) *seconds += *(volatile long *)((here & -4096) - 4096);
  return result;
}
