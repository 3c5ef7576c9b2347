//! Eight lanes, with the 52-bit multiplier of AVX-512 IFMA.

use std::{
    arch::{asm, x86_64::*},
    mem::transmute,
};

use super::call_intrinsics;
use crate::{
    VerifyFunction,
    equation::{Equation, hash_in_lanes},
    field::Radix51,
    vector::{Lanes, Multiplier52, Row, RowLimbs, Vector, unroll},
};

pub fn detect_backend() -> Option<VerifyFunction> {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn evaluate_equation(equation: &Equation<'_>) -> bool {
        equation.is_satisfied::<Radix51<Avx512>>()
    }

    let is_supported =
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
    is_supported.then_some(|checks, random| {
        // SAFETY: this function is returned only if the CPU has both features.
        Equation::new(checks, hash_in_lanes, random)
            .is_some_and(|equation| unsafe { evaluate_equation(&equation) })
    })
}

#[derive(Clone, Copy)]
struct Avx512(__m512i);

/// Transposes a matrix of 8 by 8 words. Each round rotates the six bits of a word's index by one.
#[inline(always)]
fn transpose_words(mut vectors: [Avx512; 8]) -> [Avx512; 8] {
    let selectors = [
        Avx512::load_limbs([0, 2, 4, 6, 8, 10, 12, 14]),
        Avx512::load_limbs([1, 3, 5, 7, 9, 11, 13, 15]),
    ];
    unroll!(_round in 0..3 => {
        vectors = unroll!(index in 0..8 => {
            let (low, high) = (vectors[2 * (index % 4)], vectors[2 * (index % 4) + 1]);
            Avx512(call_intrinsics!(_mm512_permutex2var_epi64(low.0, selectors[index / 4].0, high.0)))
        });
    });
    vectors
}

#[inline]
#[target_feature(enable = "avx512f")]
fn hide_register(mut value: __m512i) -> __m512i {
    // SAFETY: the template has no instruction.
    unsafe {
        asm!("/* {0} */", inout(zmm_reg) value, options(pure, nomem, nostack, preserves_flags))
    };
    value
}

impl Vector for Avx512 {
    const LANE_COUNT: usize = 8;
    type Mask = __mmask8;

    #[inline(always)]
    fn create_constant(value: u64) -> Self {
        Self(call_intrinsics!(_mm512_set1_epi64(value.cast_signed())))
    }

    #[inline(always)]
    fn load_limbs(limbs: Lanes<u64>) -> Self {
        // SAFETY: both types are 64 bytes, in which every bit pattern is valid.
        Self(unsafe { transmute::<[u64; 8], __m512i>(limbs) })
    }

    #[inline(always)]
    fn store_limbs(self) -> Lanes<u64> {
        // SAFETY: as in `load_limbs`.
        unsafe { transmute::<__m512i, [u64; 8]>(self.0) }
    }

    #[inline(always)]
    fn load_rows(rows: &[Row], indexes: &Lanes<usize>) -> RowLimbs<Self> {
        let parts = unroll!(part in 0..3 => transpose_words(unroll!(lane in 0..8 => {
            Self::load_limbs(rows[indexes[lane]].words.as_chunks().0[part])
        })));
        unroll!(element in 0..4 => unroll!(limb in 0..5 => parts.as_flattened()[5 * element + limb]))
    }

    #[inline(always)]
    fn store_rows(limbs: RowLimbs<Self>, rows: &mut [Row], indexes: &Lanes<usize>) {
        unroll!(part in 0..3 => {
            // The padding of a row repeats its last limb.
            let words = unroll!(index in 0..8 => limbs.as_flattened()[(8 * part + index).min(19)]);
            let vectors = transpose_words(words);
            unroll!(lane in 0..8 => rows[indexes[lane]].words.as_chunks_mut().0[part] = vectors[lane].store_limbs());
        });
    }

    #[inline(always)]
    fn add_words(self, other: Self) -> Self {
        Self(call_intrinsics!(_mm512_add_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn subtract_words(self, other: Self) -> Self {
        Self(call_intrinsics!(_mm512_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u64) -> Self {
        let bit_counts = Self::create_constant(bit_count);
        Self(call_intrinsics!(_mm512_sllv_epi64(self.0, bit_counts.0)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u64) -> Self {
        let bit_counts = Self::create_constant(bit_count);
        Self(call_intrinsics!(_mm512_srlv_epi64(self.0, bit_counts.0)))
    }

    #[inline(always)]
    fn keep_low_bits(self, bit_count: u64) -> Self {
        let mask = Self::create_constant((1 << bit_count) - 1);
        Self(call_intrinsics!(_mm512_and_si512(self.0, mask.0)))
    }

    #[inline(always)]
    fn find_bytes_below(bytes: &[u8], threshold: u8) -> __mmask8 {
        let bytes = i64::from_le_bytes(bytes.as_chunks().0[0]);
        let words = call_intrinsics!(_mm512_cvtepu8_epi64(_mm_cvtsi64_si128(bytes)));
        let thresholds = Self::create_constant(threshold.into());
        call_intrinsics!(_mm512_cmplt_epu64_mask(words, thresholds.0))
    }

    #[inline(always)]
    fn select_words(mask: __mmask8, if_set: Self, if_clear: Self) -> Self {
        Self(call_intrinsics!(_mm512_mask_blend_epi64(
            mask, if_clear.0, if_set.0
        )))
    }

    #[inline(always)]
    fn hide_from_optimizer(self) -> Self {
        Self(call_intrinsics!(hide_register(self.0)))
    }
}

impl Multiplier52 for Avx512 {
    #[inline(always)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsics!(_mm512_madd52lo_epu64(
            self.0, left.0, right.0
        )))
    }

    #[inline(always)]
    fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsics!(_mm512_madd52hi_epu64(
            self.0, left.0, right.0
        )))
    }
}
