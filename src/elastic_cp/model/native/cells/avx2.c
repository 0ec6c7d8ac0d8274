#include "cells.h"

#ifdef __x86_64__
#include <immintrin.h>
#define KERNEL kernel_avx2
#define TARGET __attribute__((target("avx2,fma")))
#define LANES 8
#define LESSER _mm256_min_ps
#define GREATER _mm256_max_ps
#include "loops.h"
#endif
