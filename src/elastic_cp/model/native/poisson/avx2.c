#include "poisson.h"

#ifdef __x86_64__
#define KERNEL kernel_avx2
#define TARGET __attribute__((target("avx2,fma,prfchw")))
#define LANES 8
#define EVEN_FLOATS 0, 2, 8, 10, 4, 6, 12, 14
#define ODD_FLOATS 1, 3, 9, 11, 5, 7, 13, 15
#define EVEN_QUADS 0, 1, 2, 3, 8, 9, 10, 11
#define ODD_QUADS 4, 5, 6, 7, 12, 13, 14, 15
#include "batch.h"
#endif
