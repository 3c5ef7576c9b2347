<?xml version="1.0" encoding="UTF-8"?>
<SCTIcfBlkCredTrf><TstCode>P</TstCode><NumCTBlk>1</NumCTBlk><NumRFRBlk>1</NumRFRBlk>
<FIToFICstmrCdtTrf><GrpHdr><MsgId>MSG-G</MsgId><CreDtTm>2024-01-07T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E2E-1</EndToEndId><TxId>TX-1</TxId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">100.00</IntrBkSttlmAmt><IntrBkSttlmDt>2024-01-07</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Test Debtor</Nm></Dbtr><DbtrAcct><Id><Othr><Id>acme</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>BANKAAAAXXX</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BANKBBBBXXX</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Test Creditor</Nm></Cdtr><CdtrAcct><Id><Othr><Id>emma</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
</FIToFICstmrCdtTrf>
<PmtRtr><GrpHdr><MsgId>RTR-1</MsgId><CreDtTm>2024-01-07T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><TxInf><RtrId>R1</RtrId><RtrdIntrBkSttlmAmt Ccy="EUR">70.00</RtrdIntrBkSttlmAmt></TxInf></PmtRtr></SCTIcfBlkCredTrf>