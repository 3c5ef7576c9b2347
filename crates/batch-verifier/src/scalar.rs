//! Arithmetic modulo the group order, and the signed digits of a scalar.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;
use rand::CryptoRng;

/// 2^252 + 27742317777372353535851937790883648493. Every integer here has its least significant word first.
const GROUP_ORDER: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];

/// A digit from -127 to 128 is stored as the byte that exceeds it by this bias.
pub const DIGIT_BIAS: u8 = 127;
pub const MAX_DIGIT_MAGNITUDE: usize = 128;

/// Digit k has the weight 256^k.
pub type Digits<const COUNT: usize> = [u8; COUNT];

#[inline(always)]
pub fn read_words<const COUNT: usize>(bytes: &[u8]) -> [u64; COUNT] {
    let (words, _) = bytes.as_chunks();
    std::array::from_fn(|index| u64::from_le_bytes(words[index]))
}

#[inline(always)]
pub fn is_below_group_order(words: &[u64; 4]) -> bool {
    words.iter().rev().lt(GROUP_ORDER.iter().rev())
}

/// The random weight of one signature in a batch, below 2^127.
#[derive(Clone, Copy)]
pub struct Coefficient(u128);

impl Coefficient {
    #[inline(always)]
    pub fn draw_random(random: &mut dyn CryptoRng) -> Self {
        let mut bytes = [0; 16];
        random.fill_bytes(&mut bytes);
        Self(u128::from_le_bytes(bytes) >> 1)
    }

    /// Adding the bias to all digits at once also propagates their carries.
    #[inline(always)]
    pub fn get_digits(self) -> Digits<16> {
        (self.0 + u128::from_le_bytes([DIGIT_BIAS; 16])).to_le_bytes()
    }
}

/// An unreduced sum of products, which are each below 2^639. So 704 bits hold 2^65 of them.
#[derive(Clone, Copy, Default)]
pub struct ProductSum([u64; 11]);

impl ProductSum {
    /// `factor` has at most 8 words.
    #[inline(always)]
    pub fn add_product(&mut self, coefficient: Coefficient, factor: &[u64]) {
        multiply_and_add(&mut self.0, coefficient.0 as u64, factor);
        multiply_and_add(&mut self.0[1..], (coefficient.0 >> 64) as u64, factor);
    }

    /// Returns the digits of the sum modulo the group order.
    #[inline(always)]
    pub fn compute_digits(&self) -> Digits<32> {
        /// 2^(64k) modulo the group order, for k from 7 to 10.
        static WORD_RESIDUES: LazyLock<[[u64; 4]; 4]> = LazyLock::new(|| {
            let radix = Scalar::from(1_u128 << 64);
            [7, 8, 9, 10].map(|exponent| {
                let power: Scalar = std::iter::repeat_n(radix, exponent).product();
                read_words(power.as_bytes())
            })
        });

        // The library reduces 512 bits. This folds the sum to below 2^449.
        let (mut folded, (low_words, high_words)) = ([0; 8], self.0.split_at(7));
        folded[..7].copy_from_slice(low_words);
        for (&word, residue) in high_words.iter().zip(&*WORD_RESIDUES) {
            multiply_and_add(&mut folded, word, residue);
        }
        let mut bytes = [0; 64];
        bytes.copy_from_slice(folded.map(u64::to_le_bytes).as_flattened());
        let reduced: [u64; 4] = read_words(Scalar::from_bytes_mod_order_wide(&bytes).as_bytes());

        let (mut biased, mut digits) = ([u64::from_le_bytes([DIGIT_BIAS; 8]); 4], [0; 32]);
        multiply_and_add(&mut biased, 1, &reduced);
        digits.copy_from_slice(biased.map(u64::to_le_bytes).as_flattened());
        digits
    }
}

/// Adds `factor * words` to `sum`, which must have room for the result.
#[inline(always)]
fn multiply_and_add(sum: &mut [u64], factor: u64, words: &[u64]) {
    let mut carry = 0;
    for (index, sum_word) in sum.iter_mut().enumerate() {
        let word = words.get(index).copied().unwrap_or(0);
        (*sum_word, carry) = word.carrying_mul_add(factor, *sum_word, carry);
    }
    assert!(carry == 0 && words.len() <= sum.len(), "a sum overflows");
}

#[cfg(test)]
mod tests {
    use num_bigint::BigInt;
    use proptest::prelude::*;

    use super::*;

    fn convert_words(words: &[u64]) -> BigInt {
        (words.iter().rev()).fold(BigInt::ZERO, |sum, &word| (sum << 64) + word)
    }

    fn convert_digits(digits: &[u8]) -> BigInt {
        (digits.iter().rev()).fold(BigInt::ZERO, |sum, &digit| (sum << 8) + digit - DIGIT_BIAS)
    }

    fn generate_words<const COUNT: usize>() -> impl Strategy<Value = [u64; COUNT]> {
        let extremes = prop::sample::select(&[0, 1, 0x8080_8080_8080_8080, u64::MAX]);
        prop::array::uniform(prop_oneof![any::<u64>(), extremes])
    }

    #[test]
    fn the_group_order_is_the_first_scalar_that_is_refused() {
        let mut words: [u64; 4] = read_words((-Scalar::ONE).as_bytes());
        assert!(is_below_group_order(&words));
        words[0] += 1;
        assert_eq!(words, GROUP_ORDER);
        assert!(!is_below_group_order(&words));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn digits_equal_the_integers(
            mut initial_words in generate_words::<11>(),
            [low_word, high_word] in generate_words::<2>(),
            factor in generate_words::<8>(),
        ) {
            initial_words[10] >>= 1;
            let coefficient = Coefficient((u128::from(high_word) << 64 | u128::from(low_word)) >> 1);
            prop_assert_eq!(convert_digits(&coefficient.get_digits()), coefficient.0.into());

            let mut sum = ProductSum(initial_words);
            sum.add_product(coefficient, &factor);
            let expected = convert_words(&initial_words) + convert_words(&factor) * coefficient.0;
            prop_assert_eq!(convert_digits(&sum.compute_digits()), expected % convert_words(&GROUP_ORDER));
        }
    }
}
