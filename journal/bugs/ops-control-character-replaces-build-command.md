# A control character turned a command into Base64

Found by a model, as tester. SnakeYAML wrote such a text as `!!binary`, and the reader ran the Base64, which Bash took for an assignment. Every defect landed. Writers now escape the character, and the reader refuses `!!binary`.

**Test.** `ClusterCommandTest.writesAControlCharacterAsAnEscapeAndRefusesBase64`.

**Cost.** A node whose file already has such a value does not start until the value is written again.
