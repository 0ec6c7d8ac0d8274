#define KERNEL kernel_portable
#define TARGET
#define LANES 4
#define EVEN_FLOATS 0, 2, 4, 6
#define ODD_FLOATS 1, 3, 5, 7
#include "batch.h"
