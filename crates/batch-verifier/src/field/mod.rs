//! Arithmetic modulo p = 2^255 - 19.

mod radix25;
mod radix51;

pub use self::{radix25::Radix25, radix51::Radix51};
use crate::vector::{Lanes, Row, Vector, unroll};

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u64 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// The bound on every limb in memory.
pub const MAX_STORED_LIMB: u64 = (1 << LIMB_BITS) + (1 << 44);

/// A field element in memory. Limb k has the weight 2^(51k). The value may exceed p.
pub type Element = [u64; LIMB_COUNT];

pub const ZERO: Element = [0; LIMB_COUNT];
pub const ONE: Element = [1, 0, 0, 0, 0];
/// A subtraction adds this first, so that no limb becomes negative.
const TWICE_MODULUS: Element = {
    let mut limbs = [2 * LIMB_MASK; LIMB_COUNT];
    limbs[0] = 2 * (LIMB_MASK - 18);
    limbs
};
const _: () = assert!(MAX_STORED_LIMB <= TWICE_MODULUS[0]);

/// Converts 255 bits, the least significant word first. It ignores bit 255.
pub const fn parse_element([a, b, c, d]: [u64; 4]) -> Element {
    [
        a & LIMB_MASK,
        (a >> 51 | b << 13) & LIMB_MASK,
        (b >> 38 | c << 26) & LIMB_MASK,
        (c >> 25 | d << 39) & LIMB_MASK,
        d >> 12 & LIMB_MASK,
    ]
}

/// Returns the representative below p, with limbs below 2^51. The limbs of `element` must be below 2^54.
#[inline(always)]
pub fn reduce_element(mut element: Element) -> Element {
    element[0] += 19 * (element[4] >> LIMB_BITS);
    element[4] &= LIMB_MASK;
    // The value is now below 2p. It is at least p exactly if adding 19 carries into bit 255.
    let quotient = (element.iter()).fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
    let mut carry = 19 * quotient;
    for limb in &mut element {
        carry += *limb;
        (*limb, carry) = (carry & LIMB_MASK, carry >> LIMB_BITS);
    }
    element
}

/// Returns the reduced negation of a stored element.
#[inline(always)]
pub fn negate_element(element: Element) -> Element {
    reduce_element(unroll!(index in 0..5 => TWICE_MODULUS[index] - element[index]))
}

/// One field element per SIMD lane.
///
/// The results of a sum and of a difference may have larger limbs than all other values. Each representation
/// states which operations accept them, and the test in `interval` checks that for every call in this crate.
pub trait Field: Copy {
    type Vector: Vector;

    fn convert_from_limbs(limbs: [Self::Vector; LIMB_COUNT]) -> Self;
    fn convert_to_limbs(self) -> [Self::Vector; LIMB_COUNT];
    fn add_element(self, other: Self) -> Self;
    fn subtract_element(self, other: Self) -> Self;
    /// Turns a sum or a difference into a value that every operation accepts.
    fn propagate_carries(self) -> Self;
    fn multiply_element(self, other: Self) -> Self;
    fn square_element(self) -> Self;

    #[inline(always)]
    fn broadcast_element(element: &Element) -> Self {
        Self::convert_from_limbs(unroll!(index in 0..5 => Vector::broadcast_limb(element[index])))
    }

    #[inline(always)]
    fn select_element(
        mask: <Self::Vector as Vector>::Mask,
        if_set: &Element,
        if_clear: &Element,
    ) -> Self {
        Self::convert_from_limbs(unroll!(index in 0..5 => {
            let if_set = Vector::broadcast_limb(if_set[index]);
            Vector::select_words(mask, if_set, Vector::broadcast_limb(if_clear[index]))
        }))
    }

    #[inline(always)]
    fn load_elements(elements: &Lanes<Element>) -> Self {
        Self::convert_from_limbs(unroll!(index in 0..5 => {
            Vector::load_limbs(unroll!(lane in 0..8 => elements[lane][index]))
        }))
    }

    #[inline(always)]
    fn store_elements(self) -> Lanes<Element> {
        let limbs = self.convert_to_limbs();
        let limbs = unroll!(index in 0..5 => limbs[index].store_limbs());
        unroll!(lane in 0..8 => unroll!(index in 0..5 => limbs[index][lane]))
    }

    #[inline(always)]
    fn load_rows(rows: &[Row], indexes: &Lanes<usize>) -> [Self; 4] {
        let limbs = Vector::load_rows(rows, indexes);
        unroll!(index in 0..4 => Self::convert_from_limbs(limbs[index]))
    }

    #[inline(always)]
    fn store_rows(elements: [Self; 4], rows: &mut [Row], indexes: &Lanes<usize>) {
        let limbs = unroll!(index in 0..4 => elements[index].convert_to_limbs());
        Vector::store_rows(limbs, rows, indexes);
    }
}

#[cfg(test)]
pub mod tests {
    use num_bigint::BigUint;
    use proptest::prelude::*;

    use super::*;

    pub fn get_modulus() -> BigUint {
        (BigUint::from(1_u8) << 255) - 19_u8
    }

    pub fn convert_to_integer(element: Element) -> BigUint {
        (element.iter().rev()).fold(BigUint::ZERO, |sum, &limb| (sum << LIMB_BITS) + limb)
    }

    /// Most limbs are next to a value at which a carry changes.
    pub fn generate_element(max_limb: u64) -> impl Strategy<Value = Element> {
        prop::array::uniform(prop_oneof![
            1 => 0..=max_limb,
            1 => 0..3_u64,
            1 => LIMB_MASK - 40..=LIMB_MASK + 1,
            4 => Just(LIMB_MASK),
            1 => Just(max_limb),
        ])
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn reduction_returns_the_canonical_representative(element in generate_element((1 << 54) - 1)) {
            let reduced = reduce_element(element);
            prop_assert!(reduced.iter().all(|&limb| limb <= LIMB_MASK));
            prop_assert_eq!(convert_to_integer(reduced), convert_to_integer(element) % get_modulus());
        }

        #[test]
        fn negation_returns_the_canonical_representative(element in generate_element(MAX_STORED_LIMB)) {
            let expected = (get_modulus() * 2_u8 - convert_to_integer(element)) % get_modulus();
            prop_assert_eq!(convert_to_integer(negate_element(element)), expected);
        }
    }
}
