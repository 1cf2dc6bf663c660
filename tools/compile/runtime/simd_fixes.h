#pragma once

// The vector instructions for which SIMDe 0.7.4 gives other results than the Wasm standard does.

typedef float th_f32x4 __attribute__((vector_size(16)));
typedef double th_f64x2 __attribute__((vector_size(16)));
typedef uint32_t th_u32x4 __attribute__((vector_size(16)));
typedef int16_t th_i16x8 __attribute__((vector_size(16)));

#define TH_LANEWISE(name, Lanes, count, lane_result)                       \
  static inline simde_v128_t name(simde_v128_t left, simde_v128_t right) { \
    const Lanes a = (Lanes)left;                                           \
    const Lanes b = (Lanes)right;                                          \
    Lanes result;                                                          \
    for (int i = 0; i < count; ++i) result[i] = lane_result;               \
    return (simde_v128_t)result;                                           \
  }

TH_LANEWISE(th_f32x4_min, th_f32x4, 4, FMIN(a[i], b[i]))
TH_LANEWISE(th_f32x4_max, th_f32x4, 4, FMAX(a[i], b[i]))
TH_LANEWISE(th_f64x2_min, th_f64x2, 2, FMIN(a[i], b[i]))
TH_LANEWISE(th_f64x2_max, th_f64x2, 2, FMAX(a[i], b[i]))
TH_LANEWISE(th_q15mulr_sat, th_i16x8, 8, __builtin_elementwise_min((a[i] * b[i] + 0x4000) >> 15, 32767))
TH_LANEWISE(th_trunc_sat_u, th_u32x4, 4, I32_TRUNC_SAT_U_F32(((th_f32x4)a)[i]))

#define simde_wasm_f32x4_min th_f32x4_min
#define simde_wasm_f32x4_max th_f32x4_max
#define simde_wasm_f64x2_min th_f64x2_min
#define simde_wasm_f64x2_max th_f64x2_max
#define simde_wasm_i16x8_q15mulr_sat th_q15mulr_sat
#define simde_wasm_u32x4_trunc_sat_f32x4(vector) th_trunc_sat_u(vector, vector)
