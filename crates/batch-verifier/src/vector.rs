//! The SIMD instructions that the arithmetic uses, on independent lanes of 64 bits.
//!
//! Code that is generic over these traits is `#[inline(always)]`, and passes no vector through a closure. That way it
//! is compiled with the target features of the entry point in `x86`. A function that is not inlined is correct, but slow.

use crate::field::{Element, LIMB_COUNT};

pub const MAX_LANE_COUNT: usize = 8;

/// One value per lane. The entries from [`Vector::LANE_COUNT`] on are ignored.
pub type Lanes<T> = [T; MAX_LANE_COUNT];

/// Four field elements in memory, padded to three cache lines.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Row {
    pub words: [u64; 24],
}

impl Row {
    pub const fn new(elements: [Element; 4]) -> Self {
        let (mut words, mut index) = ([0; 24], 0);
        while index < 4 * LIMB_COUNT {
            words[index] = elements[index / LIMB_COUNT][index % LIMB_COUNT];
            index += 1;
        }
        Self { words }
    }

    #[inline(always)]
    pub fn get_element(&self, index: usize) -> &Element {
        &self.words.as_chunks().0[index]
    }
}

/// The limbs of the four elements of one [`Row`] per lane.
pub type RowLimbs<V> = [[V; LIMB_COUNT]; 4];

/// Every limb that is loaded or stored is at most [`MAX_STORED_LIMB`](crate::field::MAX_STORED_LIMB).
/// No addition, subtraction or left shift may wrap.
pub trait Vector: Copy {
    /// A divisor of [`MAX_LANE_COUNT`].
    const LANE_COUNT: usize;
    /// One condition per lane.
    type Mask: Copy;

    /// `value` must not depend on the input.
    fn create_constant(value: u64) -> Self;
    #[inline(always)]
    fn broadcast_limb(limb: u64) -> Self {
        Self::create_constant(limb)
    }
    fn load_limbs(limbs: Lanes<u64>) -> Self;
    fn store_limbs(self) -> Lanes<u64>;
    fn load_rows(rows: &[Row], indexes: &Lanes<usize>) -> RowLimbs<Self>;
    fn store_rows(limbs: RowLimbs<Self>, rows: &mut [Row], indexes: &Lanes<usize>);

    fn add_words(self, other: Self) -> Self;
    fn subtract_words(self, other: Self) -> Self;
    fn shift_left(self, bit_count: u64) -> Self;
    fn shift_right(self, bit_count: u64) -> Self;
    fn keep_low_bits(self, bit_count: u64) -> Self;

    /// Returns the lanes whose entry of `bytes` is below `threshold`.
    fn find_bytes_below(bytes: &[u8], threshold: u8) -> Self::Mask;
    fn select_words(mask: Self::Mask, if_set: Self, if_clear: Self) -> Self;

    /// Returns `self`, but the compiler can neither merge nor reorder the operations before and after it.
    fn hide_from_optimizer(self) -> Self;

    /// Uses shifts, since a multiplication of 64-bit lanes is slower.
    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        let sixteenfold = self.shift_left(4).hide_from_optimizer();
        sixteenfold.add_words(self).add_words(self.add_words(self))
    }
}

/// A vector with a multiplier of 52 bits. Both factors must be below 2^52.
pub trait Multiplier52: Vector {
    /// Adds bits 0 to 51 of `left * right`.
    fn add_low_product(self, left: Self, right: Self) -> Self;
    /// Adds bits 52 to 103 of `left * right`.
    fn add_high_product(self, left: Self, right: Self) -> Self;
    /// Adds `left * right`, which must be below 2^52.
    #[inline(always)]
    fn add_small_product(self, left: Self, right: Self) -> Self {
        self.add_low_product(left, right)
    }
}

/// A vector with a multiplier of 32 bits.
pub trait Multiplier32: Vector {
    /// Both factors must be below 2^32.
    fn multiply_words(self, other: Self) -> Self;
    /// Calls `function` in a function of its own that has the target features.
    fn call_without_inlining<R>(function: impl FnOnce() -> R) -> R;
}

/// Evaluates `$body` once for each value of `$index`, and returns the results as an array.
macro_rules! unroll {
    ($index:ident in 0..2 => $body:expr) => { unroll!($index in [0 1] => $body) };
    ($index:ident in 0..3 => $body:expr) => { unroll!($index in [0 1 2] => $body) };
    ($index:ident in 0..4 => $body:expr) => { unroll!($index in [0 1 2 3] => $body) };
    ($index:ident in 0..5 => $body:expr) => { unroll!($index in [0 1 2 3 4] => $body) };
    ($index:ident in 0..8 => $body:expr) => { unroll!($index in [0 1 2 3 4 5 6 7] => $body) };
    ($index:ident in 0..10 => $body:expr) => { unroll!($index in [0 1 2 3 4 5 6 7 8 9] => $body) };
    ($index:ident in [$($value:literal)*] => $body:expr) => { [$({ let $index: usize = $value; $body }),*] };
}
pub(crate) use unroll;
