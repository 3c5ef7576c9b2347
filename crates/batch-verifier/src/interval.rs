//! The proof that no limb overflows, for any input.
//!
//! [`Interval`] is a vector of one lane that carries its value, and the least and the greatest value that it could have
//! for any input. A load has the whole range of a stored limb, a store must stay within that range, and every
//! instruction checks its precondition on the whole range. No branch selects between vectors, and the number of
//! operations between a load and a store is constant. So one run of the verifier covers all inputs, and any count of lanes.

use crate::{
    field::MAX_STORED_LIMB,
    vector::{Lanes, MAX_LANE_COUNT, Multiplier32, Multiplier52, Row, RowLimbs, Vector},
};

const LOW_52_BITS: u64 = (1 << 52) - 1;

#[derive(Debug, Clone, Copy)]
struct Interval {
    value: u64,
    min: u64,
    max: u64,
}

impl Interval {
    /// `operation` must not decrease in either argument. Its result must fit 64 bits.
    fn apply_monotonic(self, other: Self, operation: impl Fn(u128, u128) -> u128) -> Self {
        let apply_to = |left: u64, right: u64| {
            let result = operation(left.into(), right.into());
            u64::try_from(result).unwrap_or_else(|_| panic!("{self:?} and {other:?} overflow"))
        };
        Self {
            value: apply_to(self.value, other.value),
            min: apply_to(self.min, other.min),
            max: apply_to(self.max, other.max),
        }
    }

    fn check_bits(self, bit_count: u64) -> Self {
        assert!(
            self.max >> bit_count == 0,
            "{self:?} exceeds {bit_count} bits"
        );
        self
    }
}

/// The methods are not inlined, which keeps the test's build short.
impl Vector for Interval {
    const LANE_COUNT: usize = 1;
    type Mask = bool;

    #[inline(never)]
    fn create_constant(value: u64) -> Self {
        let (min, max) = (value, value);
        Self { value, min, max }
    }

    #[inline(never)]
    fn broadcast_limb(value: u64) -> Self {
        let (min, max) = (0, MAX_STORED_LIMB);
        assert!(value <= max, "the stored limb {value} exceeds {max}");
        Self { value, min, max }
    }

    fn load_limbs(limbs: Lanes<u64>) -> Self {
        Self::broadcast_limb(limbs[0])
    }

    #[inline(never)]
    fn store_limbs(self) -> Lanes<u64> {
        assert!(
            self.max <= MAX_STORED_LIMB,
            "{self:?} exceeds the range of a stored limb"
        );
        [self.value; MAX_LANE_COUNT]
    }

    #[inline(never)]
    fn load_rows(rows: &[Row], indexes: &Lanes<usize>) -> RowLimbs<Self> {
        std::array::from_fn(|index| {
            rows[indexes[0]]
                .get_element(index)
                .map(Self::broadcast_limb)
        })
    }

    #[inline(never)]
    fn store_rows(limbs: RowLimbs<Self>, rows: &mut [Row], indexes: &Lanes<usize>) {
        rows[indexes[0]] = Row::new(limbs.map(|limbs| limbs.map(|limb| limb.store_limbs()[0])));
    }

    #[inline(never)]
    fn add_words(self, other: Self) -> Self {
        self.apply_monotonic(other, |left, right| left + right)
    }

    #[inline(never)]
    fn subtract_words(self, other: Self) -> Self {
        assert!(self.min >= other.max, "{self:?} minus {other:?} underflows");
        Self {
            value: self.value - other.value,
            min: self.min - other.max,
            max: self.max - other.min,
        }
    }

    #[inline(never)]
    fn shift_left(self, bit_count: u64) -> Self {
        self.apply_monotonic(self, |word, _| word << bit_count)
    }

    #[inline(never)]
    fn shift_right(self, bit_count: u64) -> Self {
        self.apply_monotonic(self, |word, _| word >> bit_count)
    }

    #[inline(never)]
    fn keep_low_bits(self, bit_count: u64) -> Self {
        let mask = (1 << bit_count) - 1;
        Self {
            value: self.value & mask,
            min: 0,
            max: self.max.min(mask),
        }
    }

    fn find_bytes_below(bytes: &[u8], threshold: u8) -> bool {
        bytes[0] < threshold
    }

    #[inline(never)]
    fn select_words(mask: bool, if_set: Self, if_clear: Self) -> Self {
        Self {
            value: if mask { if_set.value } else { if_clear.value },
            min: if_set.min.min(if_clear.min),
            max: if_set.max.max(if_clear.max),
        }
    }

    fn hide_from_optimizer(self) -> Self {
        self
    }
}

impl Multiplier52 for Interval {
    #[inline(never)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        let (left, right) = (left.check_bits(52), right.check_bits(52));
        self.add_words(Self {
            value: left.value.wrapping_mul(right.value) & LOW_52_BITS,
            min: 0,
            max: left.max.saturating_mul(right.max).min(LOW_52_BITS),
        })
    }

    #[inline(never)]
    fn add_high_product(self, left: Self, right: Self) -> Self {
        let (left, right) = (left.check_bits(52), right.check_bits(52));
        self.add_words(left.apply_monotonic(right, |left, right| (left * right) >> 52))
    }

    #[inline(never)]
    fn add_small_product(self, left: Self, right: Self) -> Self {
        let product = left.apply_monotonic(right, |left, right| left * right);
        product.check_bits(52);
        self.add_low_product(left, right)
    }
}

impl Multiplier32 for Interval {
    #[inline(never)]
    fn multiply_words(self, other: Self) -> Self {
        (self.check_bits(32)).apply_monotonic(other.check_bits(32), |left, right| left * right)
    }

    #[inline(never)]
    fn call_without_inlining<R>(function: impl FnOnce() -> R) -> R {
        function()
    }
}

mod tests {
    use proptest::prelude::*;
    use rand::{SeedableRng as _, rngs::StdRng};

    use super::*;
    use crate::{
        equation::{Equation, hash_singly},
        field::{
            Element, Field, ONE, Radix25, Radix51,
            tests::{convert_to_integer, generate_element, get_modulus},
        },
        testing::SignedMessage,
    };

    /// Returns whether `messages` are valid, by the arithmetic of `F`.
    fn verify_messages<F: Field>(messages: &[SignedMessage]) -> bool {
        let checks = Vec::from_iter(messages.iter().map(SignedMessage::get_check));
        let equation = Equation::new(&checks, hash_singly, &mut StdRng::seed_from_u64(1));
        equation.expect("every s is canonical").is_satisfied::<F>()
    }

    fn check_limb_bounds<F: Field>() {
        let mut messages = [1, 2, 1].map(|key_seed| SignedMessage::sign_message(key_seed, b"pay"));
        assert!(verify_messages::<F>(&messages));
        messages[2].message[0] ^= 1;
        assert!(!verify_messages::<F>(&messages));
    }

    #[test]
    fn no_limb_overflows_with_the_multiplier_of_52_bits() {
        check_limb_bounds::<Radix51<Interval>>();
    }

    #[test]
    fn no_limb_overflows_with_the_multiplier_of_32_bits() {
        check_limb_bounds::<Radix25<Interval>>();
    }

    #[test]
    #[should_panic(expected = "exceeds 32 bits")]
    fn a_right_factor_that_could_overflow_is_found_although_its_value_is_small() {
        let one = Radix25::<Interval>::broadcast_element(&ONE);
        one.multiply_element(one.add_element(one).subtract_element(one));
    }

    #[test]
    #[should_panic(expected = "underflows")]
    fn a_subtrahend_that_could_underflow_is_found() {
        let one = Radix25::<Interval>::broadcast_element(&ONE);
        one.subtract_element(one.add_element(one));
    }

    #[test]
    #[should_panic(expected = "exceeds the range of a stored limb")]
    fn a_sum_that_is_stored_without_carries_is_found() {
        let one = Radix25::<Interval>::broadcast_element(&ONE);
        one.add_element(one).store_elements();
    }

    fn compare_with_integers<F: Field>(left: Element, right: Element) {
        let (a, b, modulus) = (
            convert_to_integer(left),
            convert_to_integer(right),
            get_modulus(),
        );
        let (left, right) = (F::broadcast_element(&left), F::broadcast_element(&right));
        for (result, expected) in [
            (left.add_element(right), &a + &b),
            (left.subtract_element(right), &a + &modulus * 2_u8 - &b),
            (left.multiply_element(right), &a * &b),
            (left.square_element(), &a * &a),
        ] {
            let result = convert_to_integer(result.propagate_carries().store_elements()[0]);
            assert_eq!(result % &modulus, expected % &modulus);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn field_operations_equal_those_of_integers(
            left in generate_element(MAX_STORED_LIMB),
            right in generate_element(MAX_STORED_LIMB),
        ) {
            compare_with_integers::<Radix51<Interval>>(left, right);
            compare_with_integers::<Radix25<Interval>>(left, right);
        }
    }
}
