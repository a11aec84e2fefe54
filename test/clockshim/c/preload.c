// Go takes the time from the vDSO, and not through libc. So this names another vDSO to it, before it starts.
#include <elf.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

__attribute__((constructor)) static void init(int argc, char **argv, char **env) {
  int offset = open(getenv("CLOCK_OFFSET"), O_RDONLY | O_CLOEXEC), vdso = open(getenv("CLOCK_VDSO"), O_RDONLY | O_CLOEXEC);
  off_t size = lseek(vdso, 0, SEEK_END);
  char *page = mmap(0, 4096 + size, PROT_READ, MAP_SHARED, offset, 0);
  if (page == MAP_FAILED || mmap(page + 4096, size, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_FIXED, vdso, 0) == MAP_FAILED) abort();
  while (*env) env++;
  for (Elf64_auxv_t *a = (void *)(env + 1); a->a_type; a++)
    if (a->a_type == AT_SYSINFO_EHDR) a->a_un.a_val = (unsigned long)(page + 4096);
}
