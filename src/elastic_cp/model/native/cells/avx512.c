#include "cells.h"

#ifdef __x86_64__
#include <immintrin.h>
#define KERNEL kernel_avx512
#define TARGET __attribute__((target("avx512f,avx512dq,avx512vl,fma")))
#define LANES 16
#define LESSER _mm512_min_ps
#define GREATER _mm512_max_ps
#include "loops.h"
#endif
