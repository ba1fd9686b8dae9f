/* The benchmark graphs as one would write them in C: sizes fixed, nothing aliased, no checks, and the same bits.
 *
 * usage: twins NAME TOKENS PASSES INPUT OUTPUT
 * Writes the result, and prints the processor seconds for one lap of the input, in the quickest pass.
 * crates/exec/examples/graphs.rs builds the graphs, and compiles this with -O3 -march=native -ffp-contract=off. */

#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { MAX_BYTES = 64 << 20, LAPS = 8, BLOCK = 1024, LANES = 16 * 64 };

typedef struct { float re, im; } cf32;
typedef struct { int8_t re, im; } ci8;

/* Each returns the bytes that it has written. */
#define TWIN(name, In, Out) static __attribute__((noipa)) size_t name(long n, const In *restrict x, Out *restrict y)
#define FOR(i, end) for (long i = 0; i < (end); i++)
#define UNROLLED(i, end) _Pragma("GCC unroll 128") FOR(i, end)

/* Coefficient `tap` of filter `filter`. */
static inline float h(long filter, long tap) { return (float)((filter * 7 + tap * 13) % 31 - 15) / 67; }

TWIN(one_pole, float, float) {
    float last = 0;
    FOR(k, n) y[k] = last = x[k] + last * 0.5f;
    return n * sizeof *y;
}

TWIN(two_pole, float, float) {
    float last = 0, before = 0;
    FOR(k, n) {
        float next = x[k] + before * -0.81f + last * 1.6f;
        before = last;
        y[k] = last = next;
    }
    return n * sizeof *y;
}

TWIN(soft_loop, float, float) {
    float last = 0, before = 0;
    FOR(k, n) {
        float next = y[k] = x[k] + before;
        before = last;
        last = 0.9f * next / (1 + fabsf(next));
    }
    return n * sizeof *y;
}

/* Eight filters of 16 taps on one stream, each decimated by 8, and joined. */
TWIN(analysis_bank, float, float) {
    long count = (n - 15) / 8;
    FOR(k, count) UNROLLED(filter, 8) {
        float sum = 0;
        UNROLLED(tap, 16) sum += x[8 * k + 15 - tap] * h(filter, tap);
        y[8 * k + filter] = sum;
    }
    return count * 8 * sizeof *y;
}

/* The stream is dealt to four filters of 12 taps that decimate by 2, and joined. */
TWIN(polyphase_bank, float, float) {
    long count = (n / 4 - 12) / 2 + 1;
    FOR(k, count) UNROLLED(filter, 4) {
        float sum = 0;
        UNROLLED(tap, 12) sum += x[4 * (2 * k + 11 - tap) + filter] * h(filter, tap);
        y[4 * k + filter] = sum;
    }
    return count * 4 * sizeof *y;
}

/* Four bands: filter, decimate by 4, repeat, filter again, and add up. */
TWIN(subbands, float, float) {
    long count = (n - 15) / 4 * 4 - 15;
    for (long start = 0; start < count; start += BLOCK) {
        float held[4][BLOCK + 16];
        FOR(k, BLOCK / 4 + 4) UNROLLED(band, 4) {
            float sum = 0;
            UNROLLED(tap, 16) sum += x[start + 4 * k + 15 - tap] * h(band, tap);
            UNROLLED(copy, 4) held[band][4 * k + copy] = sum;
        }
        FOR(k, BLOCK) {
            float total = 0;
            UNROLLED(band, 4) {
                float sum = 0;
                UNROLLED(tap, 16) sum += held[band][k + 15 - tap] * h(4 + band, tap);
                total = band ? total + sum : sum;
            }
            y[start + k] = total;
        }
    }
    return count * sizeof *y;
}

/* Batcher's bitonic network on 16 tokens at a time. */
TWIN(sort, float, float) {
    FOR(k, n / 16) {
        float v[16];
        UNROLLED(i, 16) v[i] = x[16 * k + i];
        UNROLLED(level, 4) UNROLLED(step, 4) UNROLLED(i, 16) {
            long other = step ? i ^ (1 << level >> step) : i ^ ((2 << level) - 1);
            if (step > level || other < i) continue;
            float a = v[i], b = v[other];
            v[i] = b < a ? b : a;
            v[other] = b > a ? b : a;
        }
        UNROLLED(i, 16) y[16 * k + i] = v[i];
    }
    return n * sizeof *y;
}

/* A Walsh-Hadamard transform of 64 tokens at a time. */
TWIN(hadamard, float, float) {
    FOR(k, n / 64) {
        float v[64];
        UNROLLED(i, 64) v[i] = x[64 * k + i];
        UNROLLED(level, 6) UNROLLED(i, 64) {
            long other = i ^ (1 << level);
            if (other < i) continue;
            float a = v[i], b = v[other];
            v[i] = a + b;
            v[other] = a - b;
        }
        UNROLLED(i, 64) y[64 * k + i] = v[i];
    }
    return n * sizeof *y;
}

TWIN(pipeline, float, float) {
    FOR(k, n) {
        float v = x[k];
        UNROLLED(i, 100) v = fabsf(v * (1 + h(0, i)) + h(1, i)) * -0.75f;
        y[k] = v;
    }
    return n * sizeof *y;
}

TWIN(smoothers, float, float) {
    float state[100] = {0};
    FOR(k, n) {
        float v = x[k];
        UNROLLED(i, 100) {
            state[i] += (v - state[i]) * 0.5f;
            v = state[i] * (1 + h(0, i));
        }
        y[k] = v;
    }
    return n * sizeof *y;
}

TWIN(flag, cf32, cf32) {
    FOR(k, n / 64) FOR(c, LANES) {
        const cf32 *in = x + k * 64 * LANES + c;
        float total = 0, squares = 0;
        UNROLLED(t, 64) {
            float power = in[t * LANES].re * in[t * LANES].re + in[t * LANES].im * in[t * LANES].im;
            total += power;
            squares += power * power;
        }
        int keep = fabsf(1.03125f * (64 * squares / (total * total) - 1) - 1) <= 0.75f;
        UNROLLED(t, 64) {
            cf32 v = in[t * LANES];
            y[(k * 64 + t) * LANES + c] = (cf32){keep ? v.re : 0, keep ? v.im : 0};
        }
    }
    return n * LANES * sizeof *y;
}

/* The same with its loops interchanged by hand, so that it goes through memory in order. */
TWIN(flag_by_rows, cf32, cf32) {
    FOR(k, n / 64) {
        const cf32 *in = x + k * 64 * LANES;
        float total[LANES] = {0}, squares[LANES] = {0};
        int32_t keep[LANES];
        FOR(t, 64) FOR(c, LANES) {
            float power = in[t * LANES + c].re * in[t * LANES + c].re + in[t * LANES + c].im * in[t * LANES + c].im;
            total[c] += power;
            squares[c] += power * power;
        }
        FOR(c, LANES) keep[c] = fabsf(1.03125f * (64 * squares[c] / (total[c] * total[c]) - 1) - 1) <= 0.75f;
        FOR(t, 64) FOR(c, LANES) {
            cf32 v = in[t * LANES + c];
            y[(k * 64 + t) * LANES + c] = (cf32){keep[c] ? v.re : 0, keep[c] ? v.im : 0};
        }
    }
    return n * LANES * sizeof *y;
}

/* The stage of programs/kurtosis.py, on rows of 256 KiB, with its loops interchanged by hand. */
TWIN(kurtosis, cf32, cf32) {
    enum { ROW = 32 * 1024, STRIP = 512 };
    static uint8_t flags[ROW];
    FOR(k, n / 64) FOR(strip, ROW / STRIP) {
        const cf32 *in = x + k * 64 * ROW + strip * STRIP;
        cf32 *out = y + k * 64 * ROW + strip * STRIP;
        float total[STRIP] = {0}, squares[STRIP] = {0};
        int32_t keep[STRIP];
        FOR(t, 64) FOR(c, STRIP) {
            float power = in[t * ROW + c].re * in[t * ROW + c].re + in[t * ROW + c].im * in[t * ROW + c].im;
            total[c] += power;
            squares[c] += power * power;
        }
        FOR(c, STRIP) {
            keep[c] = fabsf((float)(65.0 / 63) * (64 * squares[c] / (total[c] * total[c]) - 1) - 1) <= 0.75f;
            flags[strip * STRIP + c] = !keep[c];
        }
        FOR(t, 64) FOR(c, STRIP) {
            cf32 v = in[t * ROW + c];
            out[t * ROW + c] = (cf32){keep[c] ? v.re : 0, keep[c] ? v.im : 0};
        }
        __asm__ volatile("" : : "r"(flags) : "memory");
    }
    return n * ROW * sizeof *y;
}

TWIN(limit, cf32, cf32) {
    FOR(i, n * LANES) {
        float power = x[i].re * x[i].re + x[i].im * x[i].im;
        float gain = power > 0.5625f ? 0.75f / sqrtf(power) : 1;
        y[i] = (cf32){x[i].re * gain, x[i].im * gain};
    }
    return n * LANES * sizeof *y;
}

static inline int8_t quantized(float x) {
    float whole = nearbyintf(x * 200);
    return (int8_t)(whole < -127 ? -127 : whole > 127 ? 127 : whole);
}

TWIN(requantize, cf32, ci8) {
    FOR(i, n * LANES) y[i] = (ci8){quantized(x[i].re), quantized(x[i].im)};
    return n * LANES * sizeof *y;
}

TWIN(power, ci8, int32_t) {
    FOR(k, n / 16) FOR(c, LANES) {
        int32_t total = 0;
        UNROLLED(t, 16) {
            ci8 v = x[(k * 16 + t) * LANES + c];
            total += v.re * v.re + v.im * v.im;
        }
        y[k * LANES + c] = total;
    }
    return n / 16 * LANES * sizeof *y;
}

TWIN(normalize, float, float) {
    float mean[LANES] = {0};
    FOR(k, n) FOR(c, LANES) {
        float excess = x[k * LANES + c] - mean[c];
        y[k * LANES + c] = excess / (mean[c] < 1 ? 1 : mean[c]);
        mean[c] += excess / 64;
    }
    return n * LANES * sizeof *y;
}

static double processor_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

int main(int count, char **arguments) {
    if (count != 6) return 2;
    void *x = aligned_alloc(4096, MAX_BYTES), *y = aligned_alloc(4096, MAX_BYTES);
    FILE *input = fopen(arguments[4], "rb"), *output = fopen(arguments[5], "wb");
    if (!input || !output || !fread(x, 1, MAX_BYTES, input)) return 1;

    size_t bytes = 0;
    double quickest = INFINITY;
    FOR(pass, atol(arguments[3])) {
        double start = processor_seconds();
#define TRY(name) if (!strcmp(arguments[1], #name)) FOR(lap, LAPS) bytes = name(atol(arguments[2]), x, y);
        TRY(one_pole) TRY(two_pole) TRY(soft_loop) TRY(analysis_bank) TRY(polyphase_bank) TRY(subbands)
        TRY(sort) TRY(hadamard) TRY(pipeline) TRY(smoothers)
        TRY(flag) TRY(flag_by_rows) TRY(kurtosis) TRY(limit) TRY(requantize) TRY(power) TRY(normalize)
        quickest = fmin(quickest, (processor_seconds() - start) / LAPS);
    }
    printf("%.9f\n", quickest);
    return fwrite(y, 1, bytes, output) != bytes || fclose(output);
}
