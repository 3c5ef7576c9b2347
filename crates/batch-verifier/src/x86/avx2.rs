//! Four lanes, with the 32-bit multiplier of AVX2.

use std::{
    arch::{asm, x86_64::*},
    mem::transmute,
};

use super::call_intrinsics;
use crate::{
    VerifyFunction,
    equation::{Equation, hash_singly},
    field::Radix25,
    vector::{Lanes, Multiplier32, Row, RowLimbs, Vector, unroll},
};

pub fn detect_backend() -> Option<VerifyFunction> {
    #[target_feature(enable = "avx2")]
    fn evaluate_equation(equation: &Equation<'_>) -> bool {
        equation.is_satisfied::<Radix25<Avx2>>()
    }

    is_x86_feature_detected!("avx2").then_some(|checks, random| {
        // SAFETY: this function is returned only if the CPU has AVX2.
        Equation::new(checks, hash_singly, random)
            .is_some_and(|equation| unsafe { evaluate_equation(&equation) })
    })
}

#[derive(Clone, Copy)]
struct Avx2(__m256i);

impl Avx2 {
    #[inline(always)]
    fn convert_from_words(words: [u64; 4]) -> Self {
        // SAFETY: both types are 32 bytes, in which every bit pattern is valid.
        Self(unsafe { transmute::<[u64; 4], __m256i>(words) })
    }

    #[inline(always)]
    fn convert_to_words(self) -> [u64; 4] {
        // SAFETY: as in `convert_from_words`.
        unsafe { transmute::<__m256i, [u64; 4]>(self.0) }
    }
}

/// Transposes a matrix of 4 by 4 words.
#[inline(always)]
fn transpose_words([Avx2(a), Avx2(b), Avx2(c), Avx2(d)]: [Avx2; 4]) -> [Avx2; 4] {
    call_intrinsics!({
        let (even_ab, odd_ab) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
        let (even_cd, odd_cd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
        [
            Avx2(_mm256_permute2x128_si256::<0x20>(even_ab, even_cd)),
            Avx2(_mm256_permute2x128_si256::<0x20>(odd_ab, odd_cd)),
            Avx2(_mm256_permute2x128_si256::<0x31>(even_ab, even_cd)),
            Avx2(_mm256_permute2x128_si256::<0x31>(odd_ab, odd_cd)),
        ]
    })
}

#[inline]
#[target_feature(enable = "avx2")]
fn hide_register(mut value: __m256i) -> __m256i {
    // SAFETY: the template has no instruction.
    unsafe { asm!("/* {0} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

/// The compiler would replace the intrinsic with three multiplications wherever it loses track of the upper halves.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_low_halves(left: __m256i, right: __m256i) -> __m256i {
    let product;
    // SAFETY: this instruction of AVX2 accesses only its three registers.
    unsafe {
        asm!(
            "vpmuludq {0}, {1}, {2}",
            lateout(ymm_reg) product,
            in(ymm_reg) left,
            in(ymm_reg) right,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    product
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn call_with_avx2<R>(function: impl FnOnce() -> R) -> R {
    function()
}

impl Vector for Avx2 {
    const LANE_COUNT: usize = 4;
    /// All bits of a lane are equal.
    type Mask = __m256i;

    #[inline(always)]
    fn create_constant(value: u64) -> Self {
        Self(call_intrinsics!(_mm256_set1_epi64x(value.cast_signed())))
    }

    #[inline(always)]
    fn load_limbs([a, b, c, d, ..]: Lanes<u64>) -> Self {
        Self::convert_from_words([a, b, c, d])
    }

    #[inline(always)]
    fn store_limbs(self) -> Lanes<u64> {
        let [a, b, c, d] = self.convert_to_words();
        [a, b, c, d, 0, 0, 0, 0]
    }

    #[inline(always)]
    fn load_rows(rows: &[Row], indexes: &Lanes<usize>) -> RowLimbs<Self> {
        let parts = unroll!(part in 0..5 => transpose_words(unroll!(lane in 0..4 => {
            Self::convert_from_words(rows[indexes[lane]].words.as_chunks().0[part])
        })));
        unroll!(element in 0..4 => unroll!(limb in 0..5 => parts.as_flattened()[5 * element + limb]))
    }

    #[inline(always)]
    fn store_rows(limbs: RowLimbs<Self>, rows: &mut [Row], indexes: &Lanes<usize>) {
        unroll!(part in 0..5 => {
            let vectors = transpose_words(unroll!(index in 0..4 => limbs.as_flattened()[4 * part + index]));
            unroll!(lane in 0..4 => {
                rows[indexes[lane]].words.as_chunks_mut().0[part] = vectors[lane].convert_to_words();
            });
        });
    }

    #[inline(always)]
    fn add_words(self, other: Self) -> Self {
        Self(call_intrinsics!(_mm256_add_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn subtract_words(self, other: Self) -> Self {
        Self(call_intrinsics!(_mm256_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u64) -> Self {
        let bit_counts = Self::create_constant(bit_count);
        Self(call_intrinsics!(_mm256_sllv_epi64(self.0, bit_counts.0)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u64) -> Self {
        let bit_counts = Self::create_constant(bit_count);
        Self(call_intrinsics!(_mm256_srlv_epi64(self.0, bit_counts.0)))
    }

    #[inline(always)]
    fn keep_low_bits(self, bit_count: u64) -> Self {
        let mask = Self::create_constant((1 << bit_count) - 1);
        Self(call_intrinsics!(_mm256_and_si256(self.0, mask.0)))
    }

    #[inline(always)]
    fn find_bytes_below(bytes: &[u8], threshold: u8) -> __m256i {
        let bytes = i32::from_le_bytes(bytes.as_chunks().0[0]);
        let words = call_intrinsics!(_mm256_cvtepu8_epi64(_mm_cvtsi32_si128(bytes)));
        let thresholds = Self::create_constant(threshold.into());
        call_intrinsics!(_mm256_cmpgt_epi64(thresholds.0, words))
    }

    #[inline(always)]
    fn select_words(mask: __m256i, if_set: Self, if_clear: Self) -> Self {
        Self(call_intrinsics!(_mm256_blendv_epi8(
            if_clear.0, if_set.0, mask
        )))
    }

    #[inline(always)]
    fn hide_from_optimizer(self) -> Self {
        Self(call_intrinsics!(hide_register(self.0)))
    }
}

impl Multiplier32 for Avx2 {
    #[inline(always)]
    fn multiply_words(self, other: Self) -> Self {
        Self(call_intrinsics!(multiply_low_halves(self.0, other.0)))
    }

    #[inline(always)]
    fn call_without_inlining<R>(function: impl FnOnce() -> R) -> R {
        call_intrinsics!(call_with_avx2(function))
    }
}
