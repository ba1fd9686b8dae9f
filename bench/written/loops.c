/* The loops of stages.py as one would write them in C: sizes fixed, nothing aliased, no checks.
 *
 * usage: loops NAME FIRINGS REPEATS INPUT TABLE OUTPUT
 * Writes the result of the first pass, and prints the seconds of the quickest. */

#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { CHANNELS = 1024, MOST_BYTES = 64 << 20 };

typedef struct { float re, im; } cf32;
typedef struct { int8_t re, im; } ci8;

/* Each returns the bytes that one firing writes. */
#define STAGE(name, In, Table, Out) \
    static size_t name(long firings, const In *restrict x, const Table *restrict t, Out *restrict y, float *restrict state)
#define EACH_FIRING for (long k = 0; k < firings; k++)
#define EACH_CHANNEL for (long c = 0; c < CHANNELS; c++)

STAGE(detect, ci8, void, int32_t) {
    EACH_FIRING EACH_CHANNEL {
        int32_t total = 0;
        for (long i = 0; i < 16; i++) {
            ci8 v = x[(k * 16 + i) * CHANNELS + c];
            total += v.re * v.re + v.im * v.im;
        }
        y[k * CHANNELS + c] = total;
    }
    return CHANNELS * sizeof *y;
}

STAGE(rotate, cf32, cf32, cf32) {
    EACH_FIRING EACH_CHANNEL {
        cf32 v = x[k * CHANNELS + c];
        y[k * CHANNELS + c] = (cf32){v.re * t[c].re - v.im * t[c].im, v.re * t[c].im + v.im * t[c].re};
    }
    return CHANNELS * sizeof *y;
}

STAGE(fir, float, float, float) {
    EACH_FIRING {
        float total = 0;
        for (long i = 0; i < 32; i++) total += x[k + i] * t[i];
        y[k] = total;
    }
    return sizeof *y;
}

STAGE(baseline, float, void, float) {
    EACH_FIRING EACH_CHANNEL {
        float excess = x[k * CHANNELS + c] - state[c];
        y[k * CHANNELS + c] = excess / (state[c] < 1 ? 1 : state[c]);
        state[c] += excess / 64;
    }
    return CHANNELS * sizeof *y;
}

STAGE(biquad, float, void, float) {
    EACH_FIRING {
        float out = 0.2f * x[k] + state[0];
        state[0] = 0.4f * x[k] + 0.37f * out + state[1];
        state[1] = 0.2f * x[k] - 0.2f * out;
        y[k] = out;
    }
    return sizeof *y;
}

STAGE(demodulate, cf32, void, float) {
    EACH_FIRING {
        cf32 a = x[k + 1], b = x[k];
        y[k] = atan2f(a.im * b.re - a.re * b.im, a.re * b.re + a.im * b.im);
    }
    return sizeof *y;
}

STAGE(waves, float, void, float) {
    EACH_FIRING EACH_CHANNEL {
        float v = x[k * CHANNELS + c];
        y[k * CHANNELS + c] = sinf(v) * expf(v / 64) + logf(1 + fabsf(v));
    }
    return CHANNELS * sizeof *y;
}

STAGE(waves64, double, void, float) {
    EACH_FIRING EACH_CHANNEL {
        double v = x[k * CHANNELS + c];
        y[k * CHANNELS + c] = sin(v) * exp(v / 64) + log(1 + fabs(v));
    }
    return CHANNELS * sizeof *y;
}

STAGE(median, float, void, float) {
    EACH_FIRING EACH_CHANNEL {
        float sorted[5] = {0};
        for (long i = 0; i < 5; i++) {
            long j = i;
            for (; j > 0 && sorted[j - 1] > x[(k + i) * CHANNELS + c]; j--) sorted[j] = sorted[j - 1];
            sorted[j] = x[(k + i) * CHANNELS + c];
        }
        y[k * CHANNELS + c] = sorted[2];
    }
    return CHANNELS * sizeof *y;
}

STAGE(histogram, uint8_t, void, uint32_t) {
    EACH_FIRING {
        memset(&y[k * 256], 0, 256 * sizeof *y);
        for (long i = 0; i < 1024; i++) y[k * 256 + x[k * 1024 + i]]++;
    }
    return 256 * sizeof *y;
}

STAGE(hash, uint64_t, void, uint64_t) {
    EACH_FIRING EACH_CHANNEL {
        uint64_t n = x[k * CHANNELS + c];
        for (int i = 0; i < 3; i++) n = (n ^ (n >> 29)) * 0xBF58476D1CE4E5B9;
        y[k * CHANNELS + c] = n;
    }
    return CHANNELS * sizeof *y;
}

STAGE(peak, double, void, double) {
    EACH_FIRING {
        double best = x[k * CHANNELS];
        EACH_CHANNEL best = best < x[k * CHANNELS + c] ? x[k * CHANNELS + c] : best;
        y[k] = best;
    }
    return sizeof *y;
}

typedef size_t (*Stage)(long, const void *, const void *, void *, float *);
#define ROW(name) {#name, (Stage)name}
static const struct { const char *name; Stage run; } STAGES[] = {
    ROW(detect), ROW(rotate), ROW(fir), ROW(baseline), ROW(biquad), ROW(demodulate),
    ROW(waves), ROW(waves64), ROW(median), ROW(histogram), ROW(hash), ROW(peak),
};

static void *load(const char *path) {
    void *bytes = aligned_alloc(4096, MOST_BYTES);
    FILE *file = fopen(path, "rb");
    if (!file || fread(bytes, 1, MOST_BYTES, file) == MOST_BYTES) exit(1);
    return bytes;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

int main(int count, char **words) {
    static float state[CHANNELS];
    size_t row = 0;
    if (count != 7) return 2;
    while (strcmp(STAGES[row].name, words[1]))
        if (++row == sizeof STAGES / sizeof *STAGES) return 2;
    long firings = atol(words[2]);
    void *x = load(words[4]), *t = load(words[5]), *y = aligned_alloc(4096, MOST_BYTES);
    fwrite(y, STAGES[row].run(firings, x, t, y, state), firings, fopen(words[6], "wb"));

    double best = INFINITY;
    for (long repeat = atol(words[3]); repeat > 0; repeat--) {
        double start = now();
        STAGES[row].run(firings, x, t, y, state);
        best = fmin(best, now() - start);
    }
    printf("%.9f\n", best);
}
